package verdict

import (
	"math/bits"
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
	voices []voice

	// Lists of claims, by index.
	crowd    []int32   // those whose source has more than one
	tellings []int32   // bulletins
	counted  []int32   // standing, then counted
	rulings  []int32   // standing rulings
	repeats  []int32   // standing repeats
	unmapped []int32   // inputs with that role
	doubted  []doubted // inputs flagged ReadsLater or ArrivedLater
	shared   [][]int32 // for each source or issuer with several standing claims, those

	spare     []int32
	seen      []int32 // a hash table of sources: one more than the index of the first claim
	eras      eras
	later     horizon // for whichever set is in hand
	told      horizon // the inputs of the source in hand
	higher    staircase
	started   staircase // the same, by start
	floors    []int64   // see rowCounted
	copies    []identified
	issued    []issued
	leading   candidate
	ballots   []ballot
	scale     scale
	strengths []int64
}

// A note is what has been worked out about a claim.
type note struct {
	earliest, latest int64 // milliseconds, or noEarliest and noLatest
	era              int32 // a place: see eras
	toNarrowest      int32 // added to the claim's index, gives that of its narrowest copy
	network          uint8 // the bloc's: standing.member, or 0 for a bulletin
	barred           Role  // see standing.barred
	confidence       uint8 // 1 to 100
	rowIn, rowOver   uint8 // of Judge.floors: where it counts, and what may set it aside
	credible         bool
	crowded          bool
	outnumbered      bool // only its reading keeps it from being superseded
}

// A voice is what is needed of a claim's teller.
type voice struct {
	witness  uint32
	standing standing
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

// Eras returns the number of eras in which the claims of the last fact lay.
func (j *Judge) Eras() int { return len(j.eras.here) }

// read notes each claim's standing and time.
func (j *Judge) read() {
	claims := j.claims
	j.inputs, j.notes = sized(j.inputs, len(claims)), sized(j.notes, len(claims))
	j.crowd, j.tellings, j.shared = j.crowd[:0], j.tellings[:0], j.shared[:0]
	j.rulings, j.repeats, j.unmapped, j.doubted = j.rulings[:0], j.repeats[:0], j.unmapped[:0], j.doubted[:0]

	j.eras.nextFact()
	j.voices = sized(j.voices, len(claims))
	voices, inputs, notes := j.voices, j.inputs[:len(claims)], j.notes[:len(claims)]

	// Tellers are seldom in the cache. In a loop this short, the misses overlap.
	known := j.policy.known()
	for i := range claims {
		t := claims[i].Teller
		voices[i] = voice{t.Witness, known.standing(t)}
	}
	terms := j.terms
	for i := range claims {
		c, s, n := &claims[i], voices[i].standing, &notes[i]
		if s == 0 {
			s = j.policy.standing(c.Teller)
		}
		era := j.eras.placed(c, s.member())
		if era == nil {
			era = j.eras.place(c, s.member())
		}
		inputs[i], *n = Input{Class: s.class()}, note{}
		n.earliest, n.latest = era.bounds(c.Stamp)
		confidence := c.Confidence + 100*uint8(count(c.Confidence == 0))
		n.era, n.network, n.barred, n.confidence = era.place, s.member(), s.barred(), confidence
		n.classify(int(s.class()), terms)
	}
	j.findCrowd()
}

// findCrowd lists the claims whose source has more than one. Most have one, and need no sorting.
func (j *Judge) findCrowd() {
	// A sparse table spares a small fact wrong guesses at branches, and a dense one spares a large fact cache misses.
	voices := j.voices
	size := bits.Len(uint(max(2*len(voices), min(16*len(voices), 4096))))
	j.seen = sized(j.seen, 1<<size)
	seen := j.seen
	clear(seen)
	for i, v := range voices {
		at := int(uint64(v.witness*0x9e3779b1) << size >> 32)
		for seen[at] != 0 && voices[seen[at]-1].witness != v.witness {
			at = (at + 1) & (len(seen) - 1)
		}
		if seen[at] == 0 {
			seen[at] = int32(i + 1)
			continue
		}
		if first := seen[at] - 1; !j.notes[first].crowded {
			j.notes[first].crowded = true
			j.crowd = append(j.crowd, first)
		}
		j.crowd = append(j.crowd, int32(i))
	}
}

// sift gives a role to each claim left that cannot count, and lists the others
// (the end of step 3, and 4.1). It reports whether the fact has any claim that
// is neither a repeat nor unreadable.
func (j *Judge) sift() (firstHandOrBetter bool) {
	claims := j.claims
	inputs, notes, counted, n := j.inputs[:len(claims)], j.notes[:len(claims)], sized(j.counted, len(claims)), 0
	for at := range claims {
		i, c, in, barred := int32(at), &claims[at], &inputs[at], notes[at].barred
		if in.Role|barred == undecided && c.Lineage == FirstHand && c.Value.Kind != record.Withdrawn {
			counted[n], n = i, n+1
			continue
		}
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
		case c.Lineage == Bulletin:
			j.tellings = append(j.tellings, i)
		default:
			j.rulings = append(j.rulings, i)
		}
	}
	j.counted = counted[:n]
	return firstHandOrBetter || n > 0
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
	showsLeader := v.Rule == Unopposed || v.Rule == Margin
	for k := range j.counted {
		i := j.ballots[k].claim
		supports := j.leading.from <= k && k < j.leading.to
		if !showsLeader {
			supports = agrees(j.rule, &j.claims[i].Value, &v.Value)
		}
		in := &j.inputs[i]
		if in.Role = RoleOpposes; supports {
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
