package rulings

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A request can be sent again, or arrive after its author has moved on. So it is saved only if it shows that its author knew
// of their own last word. It is a retry if a record carries its id. With no id, it is taken for one only if it is that last word.

// request returns what the last record of a decision carries of its id: a digest, and what the decision was said to share.
func (f *dossier) request(shares string) string {
	if f.RequestID == "" {
		return ""
	}
	return fmt.Sprintf("%.12x/%s", sha256.Sum256([]byte(f.RequestID)), shares)
}

// firstTry returns the answer to an earlier request with the same id, if there was one. It fails if that said something else.
func (f *dossier) firstTry() (plan, error) {
	for i := 0; i < len(f.own) && f.RequestID != ""; i++ {
		own := &f.own[i]
		p := part{homeOnly: own.HomeOnly, value: f.value.Value, note: f.Reason, basis: basisOf(*own)}
		shares, found := strings.CutPrefix(p.Request, f.request(""))
		if !found {
			continue
		}
		first, again := plan{id: own.ID, shares: shares}, f.record(p, own.Seq, own.Ruling.Weighed, own.Ruling.Treaty)
		if !isSavedAs(&again, own.ID) {
			return first, refuse(Conflict, "request_id: is that of your %s %s, which says something else; make up a new one", kindOf(own), own.ID)
		}
		return first, nil
	}
	return plan{}, nil
}

// isSavedAs reports whether a record has some id, or had it under a release that gave no salts.
func isSavedAs(r *record.Record, id record.ID) bool {
	return r.ID() == id || r.In(record.Unsalted).ID() == id
}

// alreadySaved returns the author's records that are the first parts of this very request, while they hold.
func (f *dossier) alreadySaved(parts []part) (saved []*answer.Input) {
	for _, p := range parts {
		last := f.last(p.homeOnly)
		if last == nil || !f.isRetry(p, last) {
			break
		}
		saved = append(saved, last)
	}
	if len(saved) > 0 && !f.holds(saved[len(saved)-1]) { // a later part overrules the one before
		return nil
	}
	return saved
}

// savedWhole returns a first try that came before the fact's first home-only input, or nil.
func (f *dossier) savedWhole(weighed []answer.Input) *answer.Input {
	listed := idSet(f.Weighed)
	saved := f.alreadySaved([]part{{value: f.value.Value, note: f.Reason, weighed: weighed, basis: basis{Seen: f.Seen, Request: f.request(apitypes.SharesAll)}}})
	if saved == nil || f.HomeOnly != nil || slices.ContainsFunc(slices.Concat(weighed, f.own), func(in answer.Input) bool { return in.HomeOnly && listed[in.ID] }) {
		return nil
	}
	return saved[0]
}

// savedAtHome returns a first try that had nothing to send abroad, though a new request would now have, or nil.
func (f *dossier) savedAtHome(parts []part) *answer.Input {
	if len(parts) == 1 || f.Withdrawn || f.HomeOnly != nil && !*f.HomeOnly {
		return nil
	}
	saved := f.alreadySaved(parts[1:])
	if saved == nil {
		return nil
	}
	abroad, named := parts[0], idSet(saved[0].Ruling.Weighed)
	if shared := f.sharedAlike(); shared != nil && named[shared.ID] && !basisOf(*saved[0]).Alone {
		return nil // it may be the home part of a ruling that stands abroad
	}
	abroad.AfterLoss, abroad.SameAs = f.lossMark, f.sameAs
	if withdrawal := f.record(abroad, f.nextSeq(false), idsOf(abroad.own, false), 0); named[withdrawal.ID()] {
		return nil // it had a withdrawal to send, and only half of it was saved
	}
	if !f.staysHome() && slices.ContainsFunc(slices.Concat(f.others, f.own), func(in answer.Input) bool {
		return named[in.ID] && !in.HomeOnly && in.Value != nil && f.rule.Read(*in.Value) == f.value
	}) {
		return nil // its value could have crossed, so it came from a request that said otherwise
	}
	return saved[0]
}

// isRetry reports whether one of the author's records may have come from this request.
func (f *dossier) isRetry(p part, own *answer.Input) bool {
	if f.Seen != "" && !f.changed || slices.Contains(f.Weighed, own.ID) {
		return false // the author had seen it
	}
	made := basisOf(*own)
	p.AfterLoss, p.Alone, p.SameAs = made.AfterLoss, made.Alone, made.SameAs
	if again := f.record(p, own.Seq, own.Ruling.Weighed, own.Ruling.Treaty); !isSavedAs(&again, own.ID) {
		return false
	}
	named := idSet(own.Ruling.Weighed)
	return len(f.Weighed) == 0 || !slices.ContainsFunc(idsOf(p.weighed, p.homeOnly), func(id record.ID) bool { return !named[id] })
}

// holds reports whether one of the author's records still does what this request asks.
func (f *dossier) holds(own *answer.Input) bool {
	if own.Value == nil {
		return slices.ContainsFunc(f.lastWords(), func(last answer.Input) bool { return last.ID == own.ID })
	}
	if f.Lasts == 0 || f.Seen != "" {
		return stands(own)
	}
	// The same words may also renew a ruling that is running out, and its old end would then come unannounced.
	_, now := f.stamp.Labels()
	return stands(own) && own.Era == f.stamp.Era.Name() && own.Earliest != nil && now != nil && now.Sub(*own.Earliest) < time.Duration(f.Lasts)*time.Second/10
}

// checkSeen refuses a decision that was made before its fact, or its author's last word on it,
// became what it now is. What the decision has itself already saved is exempt.
func (f *dossier) checkSeen(parts []part, saved []*answer.Input) error {
	if f.changed {
		return refuse(Conflict, "seen: the fact's inputs have changed since you read it, so read it again")
	}
	if f.Seen != "" {
		return nil
	}
	known := idSet(f.Weighed)
	for _, in := range saved {
		known[in.ID] = true
	}
	last := parts[len(parts)-1]
	whole := last // as it would have been saved before the fact's first home-only input
	whole.homeOnly = last.homeOnly && f.HomeOnly != nil && *f.HomeOnly
	// A request that says nothing of what was seen may still add words that are new, and undo nothing.
	adds := len(f.Weighed) == 0 && !f.Withdrawn && !slices.ContainsFunc(f.own, func(in answer.Input) bool {
		return !known[in.ID] && (f.isRetry(last, &in) || f.isRetry(whole, &in))
	})
	for _, in := range f.lastWords() {
		if !known[in.ID] && (!adds || f.undoes(&in)) {
			return refuse(Conflict, "weighed: this would replace your %s %s, which it does not name. %s", kindOf(&in), in.ID, howToSay)
		}
	}
	return nil
}

// undoes reports whether the decision would take anything away from one of its author's records.
func (f *dossier) undoes(own *answer.Input) bool {
	return own.Value == nil || stands(own) && (f.rule.Read(*own.Value) != f.value || f.Lasts > 0 || own.Ruling.Lasts > 0)
}

// lastWords returns those of the author's records that no later one has taken the place of.
func (f *dossier) lastWords() []answer.Input {
	named := map[record.ID]bool{}
	for _, in := range f.own {
		for _, id := range in.Ruling.Weighed {
			named[id] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(f.own), func(in answer.Input) bool { return named[in.ID] || in.Role == verdict.RoleReplaced.String() })
}

func kindOf(own *answer.Input) string {
	if own.Value == nil {
		return verdict.RoleWithdrawal.String()
	}
	return verdict.RoleRuling.String()
}
