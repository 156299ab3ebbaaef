package verdict

import (
	"slices"

	"entente/internal/record"
	"entente/internal/treaty"
)

// A Judge holds the scratch space for deciding facts, so that a verdict on a
// fact without rulings allocates nothing. The zero value is ready. A Judge is
// not safe for concurrent use, and keeps room for the largest fact it has seen.
type Judge struct {
	// The fact being decided.
	policy *Policy
	terms  *treaty.Treaty
	rule   *treaty.Rule
	kind   string
	claims []Claim
	idOf   func(i int) record.ID

	// One for each claim.
	inputs []Input
	notes  []note

	// Lists of claims, by index.
	crowd    []int32   // those whose source has more than one
	tellings []int32   // bulletins
	counted  []int32   // standing, then counted
	rulings  []int32   // standing rulings
	repeats  []int32   // standing repeats
	unmapped []int32   // inputs with that role
	doubted  []doubted // inputs flagged ReadsLater
	shared   [][]int32 // for each source or issuer with several standing claims, those

	spare     []int32
	seen      []uint64 // a hash table of sources
	eras      eras
	later     horizon // for whichever set is in hand
	told      horizon // the inputs of the source in hand
	higher    staircase
	credible  [treaty.MaxClasses]horizon // the credible claims of a class or higher
	copies    []identified
	issued    []issued
	ballots   []ballot
	scale     scale
	strengths []int64
}

// A note is what has been worked out about a claim.
type note struct {
	earliest, latest int64 // milliseconds, or noEarliest and noLatest
	witness          uint32
	era              int32 // an index into eras
	toNarrowest      int32 // added to the claim's index, gives that of its narrowest copy
	network          uint8 // the bloc's: standing.member, or 0 for a bulletin
	barred           Role  // see standing.barred
	credible         bool
	crowded          bool
	outnumbered      bool // only its reading keeps it from being superseded
}

// Decide returns the verdict on a fact. Claims may come in any order, and any
// number of times. idOf returns the ID of claims[i]; it is called only where
// sequence numbers tie, and for facts that have rulings.
func (j *Judge) Decide(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) Verdict {
	if p != j.policy {
		j.policy, j.terms = p, p.terms
		j.eras.reset(p.Order)
	}
	j.kind, j.claims, j.idOf = record.KindOf(thing), claims, idOf
	j.rule = j.terms.Rule(j.kind, attribute)

	j.read()
	if len(j.crowd) > 0 {
		j.takeLatest()
	}
	firstHandOrBetter := j.sift()
	if len(j.tellings) > 0 {
		j.countBulletins()
	}
	j.setAside()
	j.weigh()

	v := Verdict{Value: record.Value{Kind: record.Withdrawn}, Inputs: j.inputs}
	if len(j.counted) > 0 {
		j.count(&v)
	} else if len(j.repeats) > 0 && !firstHandOrBetter {
		v.Rule, v.Value = OnlyRepeats, j.mostCautious(j.repeats)
	}
	if len(j.rulings) > 0 {
		j.applyRulings(&v)
	}
	v.Status = v.Rule.Status()
	j.labelAndRank(&v)
	j.claims, j.idOf = nil, nil
	return v
}

// read notes each claim's standing and time, and finds the sources that have
// more than one. Most have one, and need no sorting.
func (j *Judge) read() {
	claims := j.claims
	j.inputs, j.notes = sized(j.inputs, len(claims)), sized(j.notes, len(claims))
	j.crowd, j.tellings, j.counted, j.shared = j.crowd[:0], j.tellings[:0], j.counted[:0], j.shared[:0]
	j.rulings, j.repeats, j.unmapped, j.doubted = j.rulings[:0], j.repeats[:0], j.unmapped[:0], j.doubted[:0]

	shift := 28
	for 1<<(32-shift) < 8*len(claims) {
		shift--
	}
	j.seen = sized(j.seen, 1<<(32-shift))
	clear(j.seen)
	seen, inputs, notes := j.seen, j.inputs, j.notes

	// Tellers are seldom in the cache. In a loop this short, the misses overlap.
	for i := range claims {
		notes[i].witness = claims[i].Teller.Witness
	}
	for i := range claims {
		c, n := &claims[i], &notes[i]
		s := j.policy.standing(c.Teller)
		inputs[i] = Input{Class: s.class()}
		n.era, n.network, n.barred, n.crowded, n.outnumbered = j.eras.index(c, s.member()), s.member(), s.barred(), false, false
		n.toNarrowest = 0
		n.earliest, n.latest = j.eras.all[n.era].bounds(c.Stamp)
		n.credible = min(int(s.class())-j.terms.CredibleClass, confidence(c)-j.terms.CredibleConfidence) >= 0

		witness := n.witness
		at := int(witness * 0x9e3779b1 >> shift)
		for seen[at] != 0 && uint32(seen[at]>>32) != witness {
			at = (at + 1) & (len(seen) - 1)
		}
		if seen[at] == 0 {
			seen[at] = uint64(witness)<<32 | uint64(i+1)
			continue
		}
		if first := int32(seen[at]) - 1; !notes[first].crowded {
			notes[first].crowded = true
			j.crowd = append(j.crowd, first)
		}
		j.crowd = append(j.crowd, int32(i))
	}
}

// sift gives a role to each claim left that cannot count, and lists the others
// (the end of step 3, and 4.1). It reports whether the fact has any claim that
// is neither a repeat nor unreadable.
func (j *Judge) sift() (firstHandOrBetter bool) {
	for at := range j.claims {
		i, c, in, barred := int32(at), &j.claims[at], &j.inputs[at], j.notes[at].barred
		firstHandOrBetter = firstHandOrBetter || c.Lineage != Repeat && c.Lineage != Unreadable
		switch {
		case in.Role != undecided:
		case c.Lineage == Unreadable:
			in.Role = RoleUnreadable
		case barred == RoleRevoked:
			in.Role = RoleRevoked
		case c.Value.Kind == record.Withdrawn && c.Lineage != Bulletin:
			in.Role = RoleWithdrawal
		case c.Lineage == Repeat:
			in.Role, j.repeats = RoleRepeat, append(j.repeats, i)
		case barred == RoleUnmapped:
			in.Role, j.unmapped = RoleUnmapped, append(j.unmapped, i)
		case c.Lineage == FirstHand:
			j.counted = append(j.counted, i)
		case c.Lineage == Bulletin:
			j.tellings = append(j.tellings, i)
		default:
			j.rulings = append(j.rulings, i)
		}
	}
	return firstHandOrBetter
}

// What each circumstance adds to the rank of an escalated fact.
const (
	rankContested = 8000
	rankHazard    = 4000
	rankUrgent    = 2000
	rankRulings   = 1000
	rankClass     = 10
)

// labelAndRank is step 10.
func (j *Judge) labelAndRank(v *Verdict) {
	best := int8(NoClass)
	for _, i := range j.counted {
		in := &j.inputs[i]
		in.Role = RoleOpposes
		if v.Rule == Unopposed || agrees(j.rule, &j.claims[i].Value, &v.Value) {
			in.Role, best = RoleSupports, max(best, in.Class)
		}
	}
	v.Hazard = isHazard(j.rule, &v.Value)
	contested := v.Status == Contested
	escalated, hazard, pending := contested || len(j.unmapped) > 0, false, false
	for _, i := range j.rulings {
		if j.inputs[i].Role == RolePending {
			ruled := &j.claims[i].Value
			escalated = escalated || v.Status != Settled || !agrees(j.rule, &v.Value, ruled)
			hazard, pending = hazard || isHazard(j.rule, ruled), true
		}
	}
	for _, i := range j.unheard(v) {
		escalated, hazard = true, hazard || isHazard(j.rule, &j.claims[i].Value)
	}
	if !escalated {
		return
	}
	hazard = hazard || v.Hazard ||
		slices.ContainsFunc(j.unmapped, func(i int32) bool { return isHazard(j.rule, &j.claims[i].Value) })
	v.Rank = 1 + when(contested, rankContested) + when(hazard, rankHazard) + when(j.terms.Urgent(j.kind), rankUrgent) +
		when(pending || v.Rule == OpposingRulings || v.Rule == Reopened, rankRulings) + rankClass*uint16(1+best)
}

func when(condition bool, n uint16) uint16 {
	if condition {
		return n
	}
	return 0
}

func confidence(c *Claim) int {
	if c.Confidence == 0 || c.Lineage == Bulletin {
		return 100
	}
	return int(c.Confidence)
}

// sized returns a slice of length n, with whatever s held before.
func sized[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// open drops from a list, in place, the claims that have been given a role. The
// list as a whole still holds each claim once.
func (j *Judge) open(list []int32) []int32 {
	kept := 0
	for at, i := range list {
		list[at], list[kept] = list[kept], i // so that the test below needs no branch
		if j.inputs[i].Role == undecided {
			kept++
		}
	}
	return list[:kept]
}

// cut splits a sorted list after its first run of claims that are alike.
func (j *Judge) cut(list []int32, alike func(a, b *Claim) bool) (run, rest []int32) {
	n := 1
	for n < len(list) && alike(&j.claims[list[0]], &j.claims[list[n]]) {
		n++
	}
	return list[:n], list[n:]
}
