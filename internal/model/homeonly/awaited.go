package homeonly

import (
	"encoding/json"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// OriginalOf names the report that a record repeats, if that is of the record's own network.
func OriginalOf(r *record.Record) (_ Citation, repeats bool) {
	if e := r.AsTold().Extra; e != nil {
		for _, ref := range record.References(json.RawMessage(e.Repeats)) {
			if ref.Network == r.Teller.Network {
				return Citation{Source: ref.Source, Boot: ref.Boot, Seq: ref.Seq}, true
			}
		}
	}
	return Citation{}, false
}

// HasSecretOriginal reports whether a record repeats one of some records that is home-only.
func HasSecretOriginal(r *record.Record, history []record.Record) bool {
	c, _ := OriginalOf(r)
	return slices.ContainsFunc(history, func(o record.Record) bool {
		return o.HomeOnly && c == Citation{Source: o.Teller.Source, Boot: o.Teller.Boot, Seq: o.Seq}
	})
}

// Awaited looks at those of a thing's repeats and withdrawals that were kept at home only because their originals may have been lost.
// It returns a shareable twin of each whose original has come and is shareable. It counts those that still wait:
// the original has not come, and nobody has released the repeat or ruled on its fact since. A home-only ruling counts only if partners know nothing of the fact.
func Awaited(policy *verdict.Policy, history []record.Record, awaits func(*record.Record) bool) (twins []record.Record, waiting int) {
	names := NewThing(policy, nil)
	var rulings []record.Record
	for i := range history {
		r := &history[i]
		if names.addNames(r); r.Extra != nil && r.Extra.Ruling != "" {
			rulings = append(rulings, *r)
		}
	}
	for _, r := range history {
		if !r.HomeOnly || !awaits(&r) || names.ids[r.ShareableID()].shared {
			continue
		}
		follows := func(ruling record.Record) bool {
			at := ruling.Stamp
			misleads := func(other record.Record) bool { return !other.HomeOnly && other.Attribute == r.Attribute }
			return (!ruling.HomeOnly || !slices.ContainsFunc(history, misleads)) && ruling.Teller.Network == r.Teller.Network && ruling.Attribute == r.Attribute &&
				(at.Era > r.Stamp.Era || at.Era == r.Stamp.Era && at.Latest >= r.Stamp.Latest)
		}
		c, _ := OriginalOf(&r)
		original := names.reports[record.Reference{Network: r.Teller.Network, Source: c.Source, Boot: c.Boot, Seq: c.Seq}]
		moot := false
		if Withdraws(&r) {
			original, moot = takenBack(policy, r, slices.DeleteFunc(slices.Clone(history), func(o record.Record) bool { return o.HomeOnly && awaits(&o) }))
		}
		switch {
		case original.home, moot:
		case original.shared:
			twins = append(twins, r.Shareable())
		case !slices.ContainsFunc(rulings, follows):
			waiting++
		}
	}
	return twins, waiting
}

// takenBack says where a held withdrawal belongs, now that its thing has some other records.
// It is moot if its witness has only later shareable claims, which end all that it could.
func takenBack(policy *verdict.Policy, w record.Record, others []record.Record) (_ presence, moot bool) {
	t := NewThing(policy, others)
	w = w.Shareable()
	p := presence{home: t.keeps(&w, false), shared: t.TakesBackShareable(&w)}
	return p, !p.shared && t.dossiers[t.claimant(&w)].shared != nil
}

// TakesBackShareable reports whether a withdrawal is held as shareable, or speaks of a shareable claim: one of its witness, issuer or list that does not replace it.
func (t *Thing) TakesBackShareable(w *record.Record) bool {
	if feed, lists := feedOf(w); t.ids[w.ID()].shared || lists && t.claims[feed].shared {
		return true
	}
	return slices.ContainsFunc(t.dossiers[t.claimant(w)].shared, func(claim record.Record) bool {
		return claim.Value.Kind != record.Withdrawn && stands(t.inputs([]record.Record{*w}, []record.Record{claim})[0])
	})
}
