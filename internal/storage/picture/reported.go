package picture

import (
	"cmp"
	"slices"
	"strings"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/timeline"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// A Recall asks what a feed has said.
type Recall struct {
	Teller *record.Teller // its boot names the feed
	Issuer string         // the start of the feed's bulletins, answer.SelfIssuer, or "" if not known
	Era    record.Era     // of the teller's network, onto which other networks' stamps are put
}

// Reported returns, for each fact on which the feed has spoken, the teller's
// highest-numbered claim as a record without its Extra, and then the notices that
// docs/api.md lists. No verdict is needed, so none is settled.
func (p *Partition) Reported(ask Recall) []record.Record {
	r := recall{Recall: ask, policy: p.Policy()}
	r.class, _ = r.policy.Counts(ask.Teller)
	ofFeed := func(t *record.Teller) bool { return t.Boot == ask.Teller.Boot }
	var e run.Entry
	p.note(p.facts(&e, walk{logsOnly: true, leads: func(l *layer) (bool, error) { return l.HasTeller(ofFeed) }}, func() bool {
		if slices.ContainsFunc(e.Claims, func(c run.Claim) bool { return ofFeed(c.Teller) }) {
			r.words = run.PruneClaims(e.Claims)
			r.fact(answer.Key{Thing: e.Key.Thing, Attribute: e.Key.Attribute})
		}
		return true
	}))
	return r.rows
}

type recall struct {
	Recall
	policy *verdict.Policy
	class  int8        // the teller's
	words  []run.Claim // the claims on one fact
	rows   []record.Record
}

func (r *recall) fact(key answer.Key) {
	var own *run.Claim
	for i := range r.words {
		if w := &r.words[i]; w.Teller == r.Teller && (own == nil || w.Seq > own.Seq) {
			own = w
		}
	}
	if own != nil {
		r.add(key, own, own.HomeOnly, nil)
		if len(r.words) == 1 {
			return
		}
	}
	if r.Issuer == "" {
		r.overtaken(key, own)
		return
	}
	last := own
	if newest, by := r.newest(r.Issuer); newest != nil {
		r.add(key, newest, r.keptHome(), &record.Extra{Note: by, Bulletin: newest.Ref})
		last = newest
	} else if own != nil {
		r.rows[len(r.rows)-1].HomeOnly = r.keptHome()
	}
	if colleague, by := r.colleague(); colleague != nil {
		r.add(key, colleague, r.keptHome(), &record.Extra{Note: by})
	}
	if last == nil {
		return
	}
	if contradicted, onlyAtHome := r.contradicted(last, r.policy.Rule(key.Thing, key.Attribute)); contradicted {
		notice := *last
		notice.Value = record.Value{Kind: record.Withdrawn}
		r.add(key, &notice, onlyAtHome, &record.Extra{Note: answer.Contradicted})
	}
}

// overtaken adds the one notice that a caller gets if it names no issuer.
func (r *recall) overtaken(key answer.Key, own *run.Claim) {
	if own == nil || own.Lineage != verdict.Bulletin {
		return
	}
	issuer := own.Ref[:strings.LastIndexAny(own.Ref, ":/")+1]
	if newest, _ := r.newest(issuer); issuer != "" && newest != nil && newest.Value != own.Value {
		notice := *newest
		notice.Seq, notice.Value = own.Seq, record.Value{Kind: record.Withdrawn}
		r.add(key, &notice, own.HomeOnly, &record.Extra{Bulletin: issuer})
	}
}

// add writes a claim under the caller's name, so that it learns nobody else's.
func (r *recall) add(key answer.Key, w *run.Claim, homeOnly bool, notice *record.Extra) {
	r.rows = append(r.rows, record.Record{
		Thing: key.Thing, Attribute: key.Attribute, Teller: r.Teller, Seq: w.Seq, Value: w.Value,
		ObservedAt: w.Reading, Confidence: w.Confidence, HomeOnly: homeOnly, Stamp: r.stampAtHome(w), Extra: notice,
	})
}

// newest returns the issuer's newest bulletin and who told it, if the feed has told any.
func (r *recall) newest(issuer string) (newest *run.Claim, by string) {
	var lesser *run.Claim
	inFeed := false
	for i := 0; i < len(r.words) && issuer != answer.SelfIssuer; i++ {
		w := &r.words[i]
		class, counts := r.policy.Counts(w.Teller)
		// A source may not read the picture: only its colleagues' home-only tellings are its business.
		if w.Lineage != verdict.Bulletin || !strings.HasPrefix(w.Ref, issuer) ||
			w.Teller != r.Teller && (!counts || w.HomeOnly && w.Teller.Authority != r.Teller.Authority) {
			continue
		}
		sameFeed := w.Teller.Boot == r.Teller.Boot
		inFeed = inFeed || sameFeed
		if class >= r.class && r.newer(w, newest) {
			newest = w
		} else if class < r.class && sameFeed && r.newer(w, lesser) {
			lesser = w
		}
	}
	switch {
	case !inFeed:
		return nil, ""
	case newest == nil:
		return lesser, answer.ToldByLesser
	case newest.Teller == r.Teller:
		return newest, answer.ToldByCaller
	case newest.Teller.Boot == r.Teller.Boot:
		return newest, answer.ToldByPeer
	}
	return newest, answer.ToldAside
}

// colleague returns the newest report that another source of the caller's authority
// has imported as its own under the same feed, such as the last shift.
func (r *recall) colleague() (newest *run.Claim, by string) {
	if r.Issuer != answer.SelfIssuer || !strings.HasPrefix(r.Teller.Boot, answer.ImportBoot) {
		return nil, ""
	}
	for i := range r.words {
		w := &r.words[i]
		t := w.Teller
		if t.Network != r.Teller.Network || t.Authority != r.Teller.Authority || t.Boot != r.Teller.Boot ||
			t.Source == r.Teller.Source || w.Lineage != verdict.FirstHand {
			continue
		}
		if class, counts := r.policy.Counts(t); counts && (newest == nil || r.later(w, newest) ||
			!r.later(newest, w) && cmp.Or(cmp.Compare(w.Reading, newest.Reading), cmp.Compare(w.Stamp.Latest, newest.Stamp.Latest)) > 0) {
			if newest, by = w, answer.ToldByColleague; class < r.class {
				by = answer.ToldByJunior
			}
		}
	}
	return newest, by
}

// newer orders two of an issuer's bulletins. Where nothing proves an order it goes
// by labels, which only decides whether a teller is prompted to speak again.
func (r *recall) newer(y, x *run.Claim) bool {
	if x == nil {
		return true
	}
	if y.Ref != x.Ref {
		if follows := r.follows(y, x); follows || r.follows(x, y) {
			return follows
		}
		if c := cmp.Compare(run.LabelMS(r.stampAtHome(y)), run.LabelMS(r.stampAtHome(x))); c != 0 {
			return c > 0
		}
	}
	if (y.Teller == r.Teller) != (x.Teller == r.Teller) {
		return y.Teller == r.Teller
	}
	return cmp.Or(record.CompareTellers(y.Teller, x.Teller), cmp.Compare(y.Seq, x.Seq)) > 0
}

// follows reports whether y is provably later than x or, failing any proof, a later edition.
func (r *recall) follows(y, x *run.Claim) bool {
	if later := r.later(y, x); later || r.later(x, y) {
		return later
	}
	if y.Lineage != verdict.Bulletin || x.Lineage != verdict.Bulletin {
		return false
	}
	edition, ok := record.EditionOf(y.Ref)
	old, alsoOK := record.EditionOf(x.Ref)
	return ok && alsoOK && edition.Revises(old)
}

func (r *recall) later(y, x *run.Claim) bool {
	floor, ok := r.floor(y, y.Stamp.Earliest, timeline.EraKey{Network: x.Teller.Network, Era: x.Stamp.Era})
	return ok && floor > int64(x.Stamp.Latest)*timeline.TickMS
}

func (r *recall) floor(w *run.Claim, tick int32, to timeline.EraKey) (ms int64, ok bool) {
	if tick == record.NoEarliest {
		return 0, false
	}
	return r.policy.Order.Floor(timeline.EraKey{Network: w.Teller.Network, Era: w.Stamp.Era}, int64(tick)*timeline.TickMS, to)
}

// stampAtHome gives another network's bounds as the least that the caller's
// timeline can have read at each, so that no foreign wall clock is believed.
func (r *recall) stampAtHome(w *run.Claim) record.Stamp {
	if w.Teller.Network == r.Teller.Network {
		return w.Stamp
	}
	atHome := func(tick int32) int32 {
		if ms, ok := r.floor(w, tick, timeline.EraKey{Network: r.Teller.Network, Era: r.Era}); ok {
			return timeline.TickAtOrBefore(ms)
		}
		return record.NoEarliest
	}
	return record.Stamp{Era: r.Era, Earliest: atHome(w.Stamp.Earliest), Latest: max(atHome(w.Stamp.Latest), record.NoEarliest+1)}
}

// keptHome reports whether nothing that the feed has said on the fact may leave the network.
func (r *recall) keptHome() bool {
	for i := range r.words {
		if w := &r.words[i]; w.Teller.Boot == r.Teller.Boot && !w.HomeOnly {
			return false
		}
	}
	return true
}

// contradicted reports whether any witness has said something other than the feed's
// last word, and not before it. A ruling is no witness: an answer would only reopen it.
func (r *recall) contradicted(last *run.Claim, rule *treaty.Rule) (contradicted, onlyAtHome bool) {
	for i := range r.words {
		w := &r.words[i]
		bulletin := w.Lineage == verdict.Bulletin
		if !bulletin && (w.Lineage != verdict.FirstHand || w.Teller.Session == r.Teller.Session) ||
			w.Value == last.Value || rule.Agrees(new(rule.Read(w.Value)), new(rule.Read(last.Value))) ||
			w.Value.Kind == record.Withdrawn && (!bulletin || !strings.HasPrefix(w.Ref, r.Issuer)) {
			continue
		}
		if _, counts := r.policy.Counts(w.Teller); counts && !r.follows(last, w) {
			if contradicted = true; !w.HomeOnly {
				return true, false
			}
		}
	}
	return contradicted, contradicted
}
