package run

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// PruneClaims leaves, in place, each of a fact's claims that can still matter,
// once. The set is the same however the claims were divided and pruned before.
func PruneClaims(claims []Claim) []Claim {
	var spread verdict.Spread
	for i := range claims {
		spread.Add(&claims[i].Claim)
	}
	if len(claims) <= fewClaims && !spread.Long() && !shareSessions(claims) {
		return claims
	}
	p := pruners.Get().(*pruner)
	defer pruners.Put(p)
	room := claims
	if spread.Long() {
		claims = p.dropLapsed(claims, true)
		p.link(claims)
	} else if p.link(claims); !p.noteNeeded(claims) {
		p.dropLapsed(claims, true) // which drops none
	}
	kept, crowded := 0, p.crowded[:0]
	for i, next := range p.next {
		if next == 0 { // it is its session's only claim
			if kept != i {
				claims[kept] = claims[i]
			}
			kept++
		} else if next > 0 {
			from := len(crowded)
			for at := int32(i); at >= 0; {
				crowded = append(crowded, claims[at])
				at, p.next[at] = p.next[at]-1, -1
			}
			crowded = crowded[:from+len(pruneSession(crowded[from:]))]
		}
	}
	claims = append(claims[:kept], crowded...)
	p.crowded = crowded
	clear(crowded)
	for i := range room { // a reader fills in what is left of it, field by field
		room[i].needed = false
	}
	return claims
}

// WithoutLapsed leaves, in place, those of all a fact's claims that have not lapsed. One that is kept only to show what has is no longer its witness's word.
func WithoutLapsed(claims []Claim) []Claim {
	p := pruners.Get().(*pruner)
	defer pruners.Put(p)
	return p.dropLapsed(claims, false)
}

// dropLapsed also notes which claims are needed. Shareable claims must lapse alike abroad, so no home-only one follows them here.
func (p *pruner) dropLapsed(claims []Claim, keepNeeded bool) []Claim {
	tie := func(i, k int) int {
		a, b := claims[i].Extra.WholeDigest(), claims[k].Extra.WholeDigest()
		return bytes.Compare(a[:], b[:])
	}
	for _, homeOnly := range [...]bool{false, true} {
		if !slices.ContainsFunc(claims, func(c Claim) bool { return c.HomeOnly == homeOnly }) {
			continue
		}
		kept := 0
		for i, fate := range p.lapser.Fates(len(claims), func(i int) *verdict.Claim {
			if c := &claims[i]; c.HomeOnly == homeOnly && c.Marks == 0 {
				return &c.Claim
			}
			return nil
		}, tie) {
			if claims[i].needed = claims[i].needed || keepNeeded && fate&verdict.Needed != 0; fate&verdict.Lapsed == 0 || claims[i].needed {
				claims[kept], kept = claims[i], kept+1
			}
		}
		claims = claims[:kept]
	}
	return claims
}

// noteNeeded notes which superseded claims of a young fact are needed, and reports whether it could tell that cheaply.
func (p *pruner) noteNeeded(claims []Claim) bool {
	const mostPairs = 256
	pairs := 0
	for i, next := range p.next {
		for ; next > 0; next = p.next[next-1] {
			x, y := &claims[i], &claims[next-1]
			if x.Seq > y.Seq {
				x, y = y, x
			}
			if pairs++; pairs > mostPairs+len(claims) {
				return false
			} else if x.Lineage != verdict.FirstHand || x.HomeOnly != y.HomeOnly || !verdict.Supersedes(&y.Claim, &x.Claim) {
				continue
			}
			needed, known := verdict.IsNeeded(&x.Claim, &y.Claim, len(claims), func(i int) *verdict.Claim {
				if c := &claims[i]; c.HomeOnly == x.HomeOnly && c.Marks == 0 {
					return &c.Claim
				}
				return nil
			})
			// Each look may read the whole fact, so it counts for many pairs.
			if pairs += len(claims) / 32; !known {
				return false
			}
			x.needed = needed
		}
	}
	return true
}

func shareSessions(claims []Claim) bool {
	var sessions [fewClaims]uint32
	for i := range claims {
		if sessions[i] = claims[i].Teller.Session; slices.Contains(sessions[:i], sessions[i]) {
			return true
		}
	}
	return false
}

// A pruner finds the claims that share a session, with no sorting.
type pruner struct {
	next    []int32 // by claim: one more than the next of its session, or 0
	table   []lastClaim
	crowded []Claim // those of the sessions that have several
	lapser  verdict.Lapser
}

type lastClaim struct {
	session uint32
	after   int32 // one more than its place
}

var pruners = sync.Pool{New: func() any { return new(pruner) }}

func (p *pruner) link(claims []Claim) {
	width := bits.Len(uint(2 * len(claims)))
	p.next, p.table = append(p.next[:0], make([]int32, len(claims))...), append(p.table[:0], make([]lastClaim, 1<<width)...)
	for i := range claims {
		session := claims[i].Teller.Session
		slot := session * 0x9e3779b1 >> (32 - width)
		for p.table[slot].after != 0 && p.table[slot].session != session {
			slot = (slot + 1) & (1<<width - 1)
		}
		if before := p.table[slot].after; before != 0 {
			p.next[before-1] = int32(i + 1)
		}
		p.table[slot] = lastClaim{session, int32(i + 1)}
	}
}

// fewClaims is the size of session up to which trying every pair is the fastest way.
const fewClaims = 16

// pruneSession drops the copies, and what claims that are as shareable supersede.
func pruneSession(session []Claim) []Claim {
	if inPairs(session) {
		return pruneFew(session)
	}
	// A claim can be spent only by one of its own lineage and reference, and a confirmation only by another.
	refOf := func(c *Claim) string {
		if c.Confirms() || c.Lineage == verdict.Doubt {
			return ""
		}
		return c.Ref
	}
	places, kins := make([]int32, len(session)), make([]verdict.Kin, len(session))
	for i := range places {
		places[i], kins[i] = int32(i), verdict.KinOf(&session[i].Claim)
	}
	order := func(x, y int32) int {
		a, b := &session[x], &session[y]
		return cmp.Or(cmp.Compare(bit(a.HomeOnly, 1), bit(b.HomeOnly, 1)), cmp.Compare(a.Lineage, b.Lineage), strings.Compare(refOf(a), refOf(b)), kins[x].Compare(kins[y]))
	}
	slices.SortFunc(places, order)
	kept := make([]Claim, 0, len(session))
	for len(places) > 0 {
		from := len(kept)
		for kept = append(kept, session[places[0]]); len(kept)-from < len(places) && order(places[len(kept)-from], places[0]) == 0; {
			kept = append(kept, session[places[len(kept)-from]])
		}
		alike := kept[from:]
		if places = places[len(alike):]; inPairs(alike) {
			alike = pruneFew(alike)
		} else {
			alike = pruneLarge(alike)
		}
		kept = kept[:from+len(alike)]
	}
	return session[:copy(session, kept)]
}

// inPairs reports whether pruneFew can take some claims. It cannot find the telling that lies between two others.
func inPairs(claims []Claim) bool {
	tellings := 0
	for i := 0; i < len(claims) && i < fewClaims; i++ {
		tellings += int(bit(claims[i].Lineage == verdict.Bulletin && !claims[i].Confirms(), 1))
	}
	return len(claims) <= fewClaims && tellings < 3
}

func pruneFew(session []Claim) []Claim {
	var spent [fewClaims]bool
	for i := range session {
		x := &session[i]
		for k := range session {
			if y := &session[k]; k != i && y.HomeOnly == x.HomeOnly {
				spent[i] = spent[i] || !x.needed && verdict.Supersedes(&y.Claim, &x.Claim) && verdict.KinOf(&y.Claim) == verdict.KinOf(&x.Claim) ||
					!x.needed && (y.needed || k < i) && y.Seq == x.Seq && y.identity() == x.identity()
			}
		}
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

// anyPolicy serves to ask the rule what is superseded, which no policy changes.
var anyPolicy = sync.OnceValue(func() *verdict.Policy { return verdict.NewPolicy(verdict.Basis{}) })

var judges = sync.Pool{New: func() any { return new(verdict.Judge) }}

// pruneLarge takes claims that are all home-only, or none.
func pruneLarge(session []Claim) []Claim {
	judge := judges.Get().(*verdict.Judge)
	defer judges.Put(judge)
	slices.SortFunc(session, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(bit(b.needed, 1), bit(a.needed, 1)))
	})
	spent, seen := make([]bool, len(session)), map[identity]bool{}
	claims := make([]verdict.Claim, len(session))
	for i := range session {
		c := &session[i]
		if i > 0 && session[i-1].Seq == c.Seq || i+1 < len(session) && session[i+1].Seq == c.Seq {
			id := c.identity()
			spent[i], seen[id] = seen[id], true
		}
		claims[i] = c.Claim
	}
	for i, in := range judge.Decide(anyPolicy(), "", "", claims, func(int) record.ID { return record.ID{} }).Inputs {
		spent[i] = spent[i] || in.Role == verdict.RoleSuperseded && !session[i].needed
	}
	return without(session, spent)
}
