package api

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/model/homeonly"
	"entente/internal/record"
)

// homeRulingBoot numbers an author's home-only rulings apart, so that the others show no gaps.
const homeRulingBoot = "rulings at home"

// A plan is the records that carry out a decision. On a fact with home-only inputs it
// takes two: a shareable part that shows no sign of them, and a home-only part.
type plan struct {
	records []record.Record // unstamped; none if the decision has already been saved
	id      record.ID       // of the part that decides at home
	shares  string
}

// A part is what one record of a plan says, besides naming all its author's earlier rulings.
type part struct {
	homeOnly bool
	value    record.Value
	note     string
	weighed  []answer.Input
}

func (f *dossier) plan() (p plan, _ error) {
	weighed, err := f.weighed()
	if err = cmp.Or(f.checkValue(), err); err != nil {
		return p, err
	}
	var parts []part
	if parts, p.shares = f.parts(weighed); len(parts) == 0 {
		return p, problem(http.StatusConflict, "withdrawn: you have made no ruling on this fact")
	}
	made := map[record.ID]bool{}
	for _, part := range parts {
		last := f.last(part.homeOnly)
		if last != nil && f.isRetry(part, last) {
			p.id, made[last.ID] = last.ID, true
			continue
		}
		seq, named := uint64(1), idsOf(slices.Concat(part.weighed, f.own), part.homeOnly)
		if last != nil {
			seq = last.Seq + 1
		}
		if len(p.records) > 0 {
			named = append(named, p.id)
		}
		r := f.record(part, seq, named)
		p.id, p.records = r.ID(), append(p.records, r)
	}
	if len(p.records) == 0 {
		return p, nil
	}
	return p, f.checkSeen(made)
}

func isHomeOnly(in answer.Input) bool { return in.HomeOnly }

// parts returns the parts of the decision, the shareable one first, and what it shares.
func (f *dossier) parts(weighed []answer.Input) (parts []part, shares string) {
	abroad := part{value: f.value.Value, note: f.Reason, weighed: weighed}
	home := part{true, f.value.Value, f.Reason, weighed}
	ruledAbroad := slices.ContainsFunc(f.own, func(in answer.Input) bool { return !in.HomeOnly })
	asked := f.HomeOnly != nil
	switch {
	case f.Withdrawn && len(f.own) == 0:
		return nil, ""
	case f.Withdrawn && !ruledAbroad:
		return []part{home}, client.SharesNothing
	case !f.Withdrawn && (asked && *f.HomeOnly || !asked && f.private()):
		// The other networks must not go on by a ruling that its author has given up.
		if last := f.last(false); ruledAbroad && (last == nil || last.Value != nil && f.rule.Read(*last.Value) != f.value) {
			parts = []part{{value: record.Value{Kind: record.Withdrawn}}}
		}
		return append(parts, home), client.SharesNothing
	case asked && *f.HomeOnly: // a withdrawal, of which only the reason can stay
	case !slices.ContainsFunc(f.others, isHomeOnly) && !slices.ContainsFunc(f.own, isHomeOnly):
		return []part{abroad}, client.SharesAll
	case asked:
		return []part{abroad, home}, client.SharesAll
	}
	abroad.note = ""
	return []part{abroad, home}, client.SharesValue
}

// private reports whether the decision's value may come from home-only inputs alone.
func (f *dossier) private() bool {
	var values homeonly.Values
	for _, in := range slices.Concat(f.others, f.own) {
		value := record.Value{Kind: record.Withdrawn}
		if in.Value != nil {
			value = *in.Value
		}
		values.Add(value, in.HomeOnly)
	}
	return values.Private(f.value.Value, f.rule)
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

// isRetry reports whether the author's last record already says a part, as it does
// when a client that is unsure of an answer sends its request again.
func (f *dossier) isRetry(p part, last *answer.Input) bool {
	if f.Seen != "" && !f.changed || slices.Contains(f.Weighed, last.ID) {
		return false // the author had seen it
	}
	again, named := f.record(p, last.Seq, last.Ruling.Weighed), idSet(last.Ruling.Weighed)
	return again.ID() == last.ID && !slices.ContainsFunc(idsOf(p.weighed, p.homeOnly), func(id record.ID) bool { return !named[id] })
}

// idsOf returns the ids of some inputs, with or without the home-only ones.
func idsOf(inputs []answer.Input, homeOnly bool) (ids []record.ID) {
	for _, in := range inputs {
		if homeOnly || !in.HomeOnly {
			ids = append(ids, in.ID)
		}
	}
	return ids
}

func (f *dossier) record(p part, seq uint64, named []record.ID) record.Record {
	named = slices.SortedFunc(slices.Values(named), func(a, b record.ID) int { return bytes.Compare(a[:], b[:]) })
	lasts := time.Duration(f.Lasts) * time.Second
	if p.value.Kind == record.Withdrawn {
		lasts = 0
	}
	return record.Record{
		Thing: f.Thing, Attribute: f.Attribute, Seq: seq, Value: p.value, ObservedAt: record.NoReading, HomeOnly: p.homeOnly,
		Teller: record.Intern(f.network, f.author.Name, bootOf(p.homeOnly), f.author.Authority, f.author.Level),
		Extra:  &record.Extra{Note: p.note, Ruling: record.NewTimedRuling(slices.Compact(named), lasts)},
	}
}
