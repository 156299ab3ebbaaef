package homeonly

import (
	"hash/fnv"
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

// An all-clear must not stand abroad while the withdrawal that takes it back stays at home.
// One that comes second stays at home too. If it is shareable already, the withdrawal follows it.

// Reassures reports whether a record is a shareable report or telling that gives no warning.
func Reassures(r *record.Record, policy *verdict.Policy) bool {
	return !r.HomeOnly && r.Value.Kind != record.Withdrawn && isClaim(r) && policy.Rule(r.Thing, r.Attribute).Sense(r.Value) == treaty.Clear
}

// Withdraws reports whether a record withdraws reports or tellings.
func Withdraws(r *record.Record) bool { return r.Value.Kind == record.Withdrawn && isClaim(r) }

// Cautions reports whether a record is a first-hand warning or restriction, and no row of an import.
func Cautions(r *record.Record, policy *verdict.Policy) bool {
	lineage, _ := verdict.LineageOf(r)
	_, _, imported := record.FeedOf(r.Teller)
	rule := policy.Rule(r.Thing, r.Attribute)
	return lineage == verdict.FirstHand && !imported && (rule.Sense(r.Value).Warns() || rule.Restricts(r.Value))
}

func isClaim(r *record.Record) bool {
	lineage, _ := verdict.LineageOf(r)
	return lineage == verdict.FirstHand || lineage == verdict.Bulletin
}

// Withdrawals names those of one source on a fact or, with no source, those of bulletins. It is a hash, the same at
// every store, since most writes ask for one. A collision costs only a look at the thing's history.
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

// A dossier is one claimant's shareable claims on a fact, and its home-only withdrawals and cautions.
type dossier struct{ shared, withdrawals, cautions []record.Record }

func (t *Thing) file(r *record.Record) {
	if !isClaim(r) {
		return
	}
	d := t.dossiers[t.claimant(r)]
	if !r.HomeOnly {
		d.shared = append(d.shared, *r)
	} else if Withdraws(r) {
		d.withdrawals = append(d.withdrawals, *r)
	} else if Cautions(r, t.policy) {
		d.cautions = append(d.cautions, *r)
	}
	t.dossiers[t.claimant(r)] = d
}

// overtaken reports whether an all-clear would stand abroad, and is withdrawn at home. It stays so once it has been kept for that.
func (t *Thing) overtaken(r *record.Record) bool {
	d := t.dossiers[t.claimant(r)]
	if d.withdrawals == nil || !Reassures(r, t.policy) {
		return false
	}
	kept, alone := *r, []record.Record{*r}
	kept.HomeOnly = true
	return t.ids[kept.ID()].home || !t.standing(alone, d.withdrawals)[0] && t.standing(alone, d.shared)[0]
}

// standing says which of some claims of one fact are not replaced, beside some others.
func (t *Thing) standing(some, others []record.Record) []bool {
	all := slices.Concat(some, others)
	claims := make([]verdict.Claim, len(all))
	for i := range all {
		claims[i] = verdict.ClaimOf(&all[i])
	}
	v := t.judge.Decide(t.policy, all[0].Thing, all[0].Attribute, claims, func(i int) record.ID { return all[i].ID() })
	stands := make([]bool, len(some))
	for i := range stands {
		role := v.Inputs[i].Role
		stands[i] = role != verdict.RoleSuperseded && role != verdict.RoleReplaced && role != verdict.RoleCopy
	}
	return stands
}

// Owed returns a shareable twin of each withdrawal that a store kept at home, and for want of which an all-clear stands
// abroad. The twin has no note, place or citation, so it names nothing that the all-clear has not, but for its bulletin.
// The twin of a caution that a store kept is a withdrawal too, and so does not say what was seen.
func (t *Thing) Owed(keptByAStore func(*record.Record) bool) (twins []record.Record) {
	for _, d := range t.dossiers {
		for _, w := range slices.Concat(d.withdrawals, d.cautions) {
			if d.shared == nil || !keptByAStore(&w) || namesASecret(&w, d, keptByAStore) {
				continue
			}
			twin := w
			if twin.HomeOnly, twin.Extra = false, nil; isTelling(&w) {
				twin.Extra = &record.Extra{Bulletin: w.Extra.Bulletin}
			}
			twin.Value = record.Value{Kind: record.Withdrawn}
			if t.owes(&w, t.endedBy(twin, d.shared)) {
				twins, d.shared = append(twins, twin), append(d.shared, twin)
			}
		}
	}
	return twins
}

// endedBy returns those of some claims that stand until a withdrawal comes.
func (t *Thing) endedBy(withdrawal record.Record, claims []record.Record) (ended []record.Record) {
	before, after := t.standing(claims, nil), t.standing(claims, []record.Record{withdrawal})
	for i := range claims {
		if before[i] && !after[i] {
			ended = append(ended, claims[i])
		}
	}
	return ended
}

// owes takes the claims that a record's twin would end. A caution has lifted nothing, so its twin may end no restriction or limit.
func (t *Thing) owes(w *record.Record, ended []record.Record) bool {
	if Withdraws(w) {
		return slices.ContainsFunc(ended, func(r record.Record) bool { return Reassures(&r, t.policy) })
	}
	rule := t.policy.Rule(w.Thing, w.Attribute)
	return ended != nil && !slices.ContainsFunc(ended, func(r record.Record) bool { return !rule.AllClear(r.Value) })
}

// namesASecret reports whether a withdrawal's bulletin has an id in its name, or is one that a sender marked as home-only.
func namesASecret(w *record.Record, d dossier, keptByAStore func(*record.Record) bool) bool {
	return isTelling(w) && (mayHoldID(w.Extra.Bulletin) || slices.ContainsFunc(d.withdrawals, func(other record.Record) bool {
		return other.Extra.Bulletin == w.Extra.Bulletin && !keptByAStore(&other)
	}))
}
