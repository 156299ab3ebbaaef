package homeonly

import (
	"hash/fnv"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// An all-clear must not stand abroad while the withdrawal that takes it back stays at home.
// One that comes second stays at home too. If it is shareable already, the withdrawal follows it.

// Reassures reports whether a record is a shareable report or telling that gives no warning.
func Reassures(r *record.Record, policy *verdict.Policy) bool {
	return !r.HomeOnly && r.Value.Kind != record.Withdrawn && isClaim(r) && policy.Rule(r.Thing, r.Attribute).Sense(r.Value) == treaty.Clear
}

// Withdraws reports whether a record withdraws reports or tellings.
func Withdraws(r *record.Record) bool { return r.Value.Kind == record.Withdrawn && isClaim(r) }

func isClaim(r *record.Record) bool {
	lineage, _ := verdict.LineageOf(r)
	return lineage == verdict.FirstHand || lineage == verdict.Bulletin
}

// Withdrawals names those of one source on a fact or, with no source, those of bulletins, with the reports that MayNeedNotice.
// It is a hash, the same at every store, since most writes ask for one. A collision costs only a look at the thing's history.
type Withdrawals uint64

// WithdrawalsOf names the withdrawals that could take back a report or telling.
func WithdrawalsOf(r *record.Record) Withdrawals {
	h, source := fnv.New64a(), r.Teller.Source
	if isTelling(r) {
		source = ""
	}
	for _, part := range [...]string{r.Thing, r.Attribute, source} {
		_, _ = h.Write([]byte(part)) // a hash takes all that it is given
	}
	return Withdrawals(h.Sum64())
}

// A dossier is one claimant's claims on a fact in each lane, and again its home-only withdrawals.
type dossier struct{ shared, home, withdrawals []record.Record }

func (t *Thing) file(r *record.Record) {
	if by := r.Teller; r.IsNotice() {
		about := speaker{network: by.Network, witness: by.WitnessName}
		t.notices[about] = append(t.notices[about], *r)
		return
	} else if !isClaim(r) {
		return
	}
	d := t.dossiers[t.claimant(r)]
	if !r.HomeOnly {
		d.shared = append(d.shared, *r)
	} else if d.home = append(d.home, *r); Withdraws(r) {
		d.withdrawals = append(d.withdrawals, *r)
	}
	t.dossiers[t.claimant(r)] = d
}

// overtaken reports whether an all-clear would stand abroad, and is withdrawn at home. It stays so once it has been kept for that.
func (t *Thing) overtaken(r *record.Record) bool {
	d := t.dossiers[t.claimant(r)]
	if d.withdrawals == nil || !Reassures(r, t.policy) {
		return false
	}
	alone := []record.Record{*r}
	return t.atHome[r.ID()] || !stands(t.inputs(alone, d.withdrawals)[0]) && stands(t.inputs(alone, d.shared)[0])
}

// inputs returns what the verdict rule makes of some claims of one fact, beside some others.
func (t *Thing) inputs(some, others []record.Record) []verdict.Input {
	all := slices.Concat(some, others)
	claims := make([]verdict.Claim, len(all))
	for i := range all {
		claims[i] = verdict.ClaimOf(&all[i])
	}
	v := t.judge.Decide(t.policy, all[0].Thing, all[0].Attribute, claims, func(i int) record.ID { return all[i].ID() })
	return slices.Clone(v.Inputs[:len(some)])
}

func stands(in verdict.Input) bool {
	return in.Role != verdict.RoleSuperseded && in.Role != verdict.RoleReplaced && in.Role != verdict.RoleCopy && in.Role != verdict.RoleLapsed
}

// Owed returns the shareable withdrawals and notices for want of which an all-clear stands abroad, though a store has kept at home what ends it.
// So it does the withdrawal of a report that is held in both lanes, which may have been kept while that report was recalled.
func (t *Thing) Owed(keptByAStore func(*record.Record) bool) (owed []record.Record) {
	mustEndAbroad := func(r record.Record) bool {
		return Reassures(&r, t.policy) || r.Value.Kind != record.Withdrawn && t.atHome[r.ID()]
	}
	for _, d := range t.dossiers {
		if d.shared == nil {
			continue
		}
		for _, w := range d.withdrawals {
			if twin := twinOf(w); keptByAStore(&w) && !namesASecret(&w, d, keptByAStore) &&
				slices.ContainsFunc(t.endedBy(twin, d.shared), mustEndAbroad) {
				owed, d.shared = append(owed, twin), append(d.shared, twin)
			}
		}
		owed = append(owed, t.noticesOwed(d.shared, d, keptByAStore)...)
	}
	return owed
}

// twinOf returns a kept withdrawal with no note, place or citation. It names nothing that an all-clear which it ends has not, but for its bulletin.
func twinOf(w record.Record) record.Record {
	twin := w
	if twin.HomeOnly, twin.Extra = false, nil; isTelling(&w) {
		twin.Extra = &record.Extra{Bulletin: w.Extra.Bulletin}
	}
	return twin
}

// endedBy returns those of some claims that stand until another comes.
func (t *Thing) endedBy(other record.Record, claims []record.Record) (ended []record.Record) {
	before, after := t.inputs(claims, nil), t.inputs(claims, []record.Record{other})
	for i := range claims {
		if stands(before[i]) && !stands(after[i]) {
			ended = append(ended, claims[i])
		}
	}
	return ended
}

// namesASecret reports whether a withdrawal's bulletin has an id in its name, or is one that a sender marked as home-only.
func namesASecret(w *record.Record, d dossier, keptByAStore func(*record.Record) bool) bool {
	return isTelling(w) && (mayHoldID(w.Extra.Bulletin) || slices.ContainsFunc(d.withdrawals, func(other record.Record) bool {
		return other.Extra.Bulletin == w.Extra.Bulletin && !keptByAStore(&other)
	}))
}
