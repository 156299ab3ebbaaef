package run

import (
	"cmp"
	"slices"
	"sync"

	"entente/internal/record"
	"entente/internal/verdict"
)

// PruneClaims leaves, in place, each of a fact's claims that can still matter,
// once. The set is the same however the claims were divided and pruned before.
func PruneClaims(claims []Claim) []Claim {
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Teller.Session, b.Teller.Session) })
	return pruneSessions(claims)
}

// pruneSessions is PruneClaims for claims whose sessions lie together.
func pruneSessions(claims []Claim) []Claim {
	kept := 0
	for at := 0; at < len(claims); {
		n := 1
		for at+n < len(claims) && claims[at+n].Teller.Session == claims[at].Teller.Session {
			n++
		}
		session := claims[at : at+n]
		if n > 1 {
			session = pruneSession(session)
		}
		if kept != at {
			copy(claims[kept:], session)
		}
		kept, at = kept+len(session), at+n
	}
	return claims[:kept]
}

// fewClaims is the size of session up to which trying every pair is the fastest way.
const fewClaims = 16

// pruneSession drops the copies, and what a claim that is as shareable supersedes. The last
// telling of each bulletin stays all the same, so that a session's highest number is known.
func pruneSession(session []Claim) []Claim {
	if len(session) > fewClaims {
		return pruneLarge(session)
	}
	var spent [fewClaims]bool
	for i := range session {
		x, superseded, last := &session[i], false, session[i].Lineage == verdict.Bulletin
		for k := range session {
			if y := &session[k]; k != i && y.HomeOnly == x.HomeOnly {
				superseded = superseded || verdict.Supersedes(&y.Claim, &x.Claim)
				last = last && (y.Seq <= x.Seq || messageOf(y) != messageOf(x))
				spent[i] = spent[i] || k < i && y.Seq == x.Seq && y.identity() == x.identity()
			}
		}
		spent[i] = spent[i] || superseded && !last
	}
	return without(session, spent[:])
}

func without(claims []Claim, spent []bool) []Claim {
	kept := claims[:0]
	for i := range claims {
		if !spent[i] {
			kept = append(kept, claims[i])
		}
	}
	return kept
}

// A message is what all tellings of one bulletin share.
type message struct {
	lineage verdict.Lineage
	ref     string
	value   record.Value
}

func messageOf(c *Claim) message { return message{c.Lineage, c.Ref, c.Value} }

// anyPolicy serves to ask the rule what is superseded, which no policy changes.
var anyPolicy = sync.OnceValue(func() *verdict.Policy { return verdict.NewPolicy(verdict.Basis{}) })

var judges = sync.Pool{New: func() any { return new(verdict.Judge) }}

func pruneLarge(session []Claim) []Claim {
	judge := judges.Get().(*verdict.Judge)
	defer judges.Put(judge)
	slices.SortFunc(session, func(a, b Claim) int { return cmp.Compare(a.Seq, b.Seq) })
	spent, seen := make([]bool, len(session)), map[identity]bool{}
	for _, homeOnly := range [...]bool{false, true} {
		var claims []verdict.Claim
		var places []int
		last := map[message]uint64{}
		for i := range session {
			c := &session[i]
			if c.HomeOnly != homeOnly {
				continue
			}
			if i > 0 && session[i-1].Seq == c.Seq || i+1 < len(session) && session[i+1].Seq == c.Seq {
				id := c.identity()
				spent[i], seen[id] = seen[id], true
			}
			claims, places = append(claims, c.Claim), append(places, i)
			if c.Lineage == verdict.Bulletin {
				last[messageOf(c)] = max(last[messageOf(c)], c.Seq)
			}
		}
		if len(claims) == 0 {
			continue
		}
		for k, in := range judge.Decide(anyPolicy(), "", "", claims, func(int) record.ID { return record.ID{} }).Inputs {
			c := &session[places[k]]
			if in.Role == verdict.RoleSuperseded && (c.Lineage != verdict.Bulletin || c.Seq < last[messageOf(c)]) {
				spent[places[k]] = true
			}
		}
	}
	return without(session, spent)
}
