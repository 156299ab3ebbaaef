package rulings

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// homeRulingBoot numbers an author's home-only rulings apart, so that the others show no gaps.
const homeRulingBoot = "rulings at home"

// A plan is the records that carry out a decision. On a fact with home-only inputs it
// takes two: a shareable part that shows no sign of them, and a home-only part.
type plan struct {
	records []record.Record // none if the decision has already been saved
	id      record.ID       // of the part that decides at home
	shares  string
	after   []record.ID // its author's records on the fact, but for its own parts
}

// A part is what one record of a plan says.
type part struct {
	homeOnly bool
	value    record.Value
	note     string
	weighed  []answer.Input
	own      []answer.Input // those of its author's earlier rulings that it names
	basis
}

// A basis is what a ruling cites. It tells a retry from a new request in the same words.
type basis struct {
	Seen    string `json:"seen,omitempty"`    // the mark on which it was made
	Request string `json:"request,omitempty"` // see dossier.request
	// AfterLoss keeps it apart from a ruling that the network has lost, and that a partner may hand back.
	AfterLoss string `json:"after_loss,omitempty"`
	// Alone says that it shares nothing, where it could pass for the home part of its author's shared ruling.
	Alone bool `json:"alone,omitempty"`
	answer.RuledWith
}

func (f *dossier) plan() (p plan, _ error) {
	if first, err := f.firstTry(); first.shares != "" {
		return first, err
	}
	weighed, err := f.weighed()
	if err = cmp.Or(f.checkValue(), err); err != nil {
		return p, err
	}
	var parts []part
	if parts, p.shares = f.parts(weighed); len(parts) == 0 {
		return p, errNoRuling
	}
	last := &parts[len(parts)-1]
	last.Seen, last.Request = f.Seen, f.request(p.shares) // the last part names all that the mark covers, so it gives nothing away
	saved := f.alreadySaved(parts)
	if len(saved) == len(parts) {
		p.id = saved[len(saved)-1].ID
		return p, nil
	}
	if first := f.savedWhole(weighed); first != nil {
		return plan{id: first.ID, shares: apitypes.SharesAll}, nil
	}
	if first := f.savedAtHome(parts); first != nil {
		return plan{id: first.ID, shares: apitypes.SharesNothing}, nil
	}
	p.after = slices.DeleteFunc(idsOf(f.own, true), func(id record.ID) bool { return len(saved) > 0 && id == saved[0].ID })
	for _, part := range parts[len(saved):] {
		seq, named := f.nextSeq(part.homeOnly), idsOf(slices.Concat(part.weighed, part.own), part.homeOnly)
		if len(p.records) > 0 {
			named = append(named, p.id)
		}
		part.AfterLoss, part.SameAs = f.lossMark, f.sameAs
		if len(parts) == 1 && f.RequestID != "" { // the id keeps it apart from every lost ruling but its own first try
			part.AfterLoss = ""
		}
		r := f.record(part, seq, named, f.versionFor(part))
		p.id, p.records = r.ID(), append(p.records, r)
	}
	return p, cmp.Or(f.checkSeen(parts, saved), f.checkAbroad())
}

// versionFor returns the treaty's version if a part has no effect without it. Earlier releases cannot read one that states it.
func (f *dossier) versionFor(p part) int {
	warns := func(in answer.Input) bool {
		return in.Ruling != nil && in.Value != nil && f.rule.Sense(*in.Value).Warns()
	}
	if p.value.Kind == record.Withdrawn || f.rule.Sense(p.value) == treaty.Hazard && !slices.ContainsFunc(slices.Concat(f.own, f.others), warns) {
		return 0
	}
	return f.treaty
}

var errNoRuling = refuse(Conflict, "withdrawn: you have made no ruling on this fact")

func isHomeOnly(in answer.Input) bool { return in.HomeOnly }

// parts returns the parts of the decision, the shareable one first, and what it shares.
func (f *dossier) parts(weighed []answer.Input) (parts []part, shares string) {
	abroad := part{value: f.value.Value, note: f.Reason, weighed: f.withHidden(weighed), own: f.own}
	home := part{homeOnly: true, value: f.value.Value, note: f.Reason, weighed: weighed, own: f.own}
	ruledAbroad := slices.ContainsFunc(f.own, func(in answer.Input) bool { return !in.HomeOnly })
	asked := f.HomeOnly != nil
	switch {
	case f.Withdrawn && len(f.own) == 0:
		return nil, ""
	case f.Withdrawn && !ruledAbroad:
		return []part{home}, apitypes.SharesNothing
	case f.staysHome():
		if givenUp := f.givenUp(); givenUp != nil {
			parts = []part{{value: record.Value{Kind: record.Withdrawn}, own: givenUp}}
		}
		home.Alone = f.sharedAlike() != nil
		return append(parts, home), apitypes.SharesNothing
	case asked && *f.HomeOnly: // a withdrawal, of which only the reason can stay
	case !slices.ContainsFunc(slices.Concat(f.others, f.own, f.former), isHomeOnly):
		return []part{abroad}, apitypes.SharesAll
	case asked:
		return []part{abroad, home}, apitypes.SharesAll
	}
	abroad.note = ""
	return []part{abroad, home}, apitypes.SharesValue
}

// staysHome reports whether the decision is a ruling that shares nothing.
func (f *dossier) staysHome() bool {
	return !f.Withdrawn && (f.HomeOnly != nil && *f.HomeOnly || f.HomeOnly == nil && f.private())
}

// private reports whether the decision's value may come from home-only inputs alone.
// What it weighs besides the fact's inputs can keep it at home, but never sends it abroad.
func (f *dossier) private() bool {
	return f.privateAmong(slices.Concat(f.others, f.own)) || f.privateAmong(slices.Concat(f.others, f.own, f.former))
}

func (f *dossier) privateAmong(inputs []answer.Input) bool {
	var values homeonly.Values
	for _, in := range inputs {
		value := record.Value{Kind: record.Withdrawn}
		if in.Value != nil {
			value = *in.Value
		}
		values.Add(value, in.HomeOnly)
	}
	if !f.author.MayRead {
		return values.PrivateBlindly(f.value.Value, f.rule)
	}
	return values.Private(f.value.Value, f.rule)
}

// checkWords refuses a ruling whose reason or value would take the id of a home-only report abroad.
func (s *Service) checkWords(ctx context.Context, records []record.Record) error {
	for _, r := range records {
		if r.HomeOnly {
			continue
		}
		for _, words := range [][2]string{{"reason", r.Extra.Note}, {"value", r.Value.Text}} {
			if cited, err := s.Ingest.CitedAtHome(ctx, homeonly.IDsIn(words[1])); err != nil {
				return err
			} else if len(cited) > 0 {
				return refuse(Malformed, "%s: has the id of a home-only report, which must not leave this network; leave it out, or set home_only", words[0])
			}
		}
	}
	return nil
}

func bootOf(homeOnly bool) string {
	if homeOnly {
		return homeRulingBoot
	}
	return record.RulingBoot
}

// last returns the author's highest-numbered record in the boot of a part, or nil.
func (f *dossier) last(homeOnly bool) (last *answer.Input) {
	for i, in := range f.own {
		if in.Boot == bootOf(homeOnly) && (last == nil || in.Seq > last.Seq) {
			last = &f.own[i]
		}
	}
	return last
}

// sharedAlike returns the author's last shareable ruling if it has the decision's value, or else nil.
func (f *dossier) sharedAlike() *answer.Input {
	if shared := f.last(false); shared != nil && shared.Value != nil && f.rule.Read(*shared.Value) == f.value {
		return shared
	}
	return nil
}

func (f *dossier) nextSeq(homeOnly bool) uint64 {
	if last := f.last(homeOnly); last != nil {
		return last.Seq + 1
	}
	return 1
}

// idsOf returns the ids of those of some inputs that have one, with or without the home-only ones.
func idsOf(inputs []answer.Input, homeOnly bool) (ids []record.ID) {
	for _, in := range inputs {
		if !unnamed(in) && (homeOnly || !in.HomeOnly) {
			ids = append(ids, in.ID)
		}
	}
	return ids
}

func sortedIDs(ids []record.ID) []record.ID {
	return slices.Compact(slices.SortedFunc(slices.Values(ids), func(a, b record.ID) int { return bytes.Compare(a[:], b[:]) }))
}

func (f *dossier) record(p part, seq uint64, named []record.ID, treaty int) record.Record {
	lasts := time.Duration(f.Lasts) * time.Second
	if p.value.Kind == record.Withdrawn {
		lasts = 0
	}
	var cites []byte
	if p.Seen != "" || p.Request != "" || p.AfterLoss != "" || p.Alone || p.SameAs != nil {
		cites, _ = json.Marshal(p.basis) // it holds only text
	}
	return f.saltKey.Salted(record.Record{
		Thing: f.Thing, Attribute: f.Attribute, Seq: seq, Value: p.value, ObservedAt: record.NoReading, Stamp: f.stamp, HomeOnly: p.homeOnly,
		Teller: record.Intern(f.network, f.author.Name, bootOf(p.homeOnly), f.author.Authority, f.author.Level),
		Extra:  &record.Extra{Note: p.note, Cites: string(cites), Ruling: record.NewRulingUnder(treaty, sortedIDs(named), lasts)},
	})
}
