package picture

import (
	"math/bits"
	"slices"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A remainder is the skippable claims of the fact in a workspace, which have been left in their layers.
type remainder struct {
	mapped bool // some layer has a cold map; otherwise the workspace has the whole fact
	sums
	cited citations

	parts   []part
	seats   []seat    // of the workspace's claims that lie in those parts, which are its last
	revived []revival // those of them that were skippable
	wanted  []seat    // groups that have claims to be read, each by its place among groups
	sought  tieSet    // the ties that have led to many claims
	sieve   tieSieve  // of the maps, if many claims have none
	stored  []coldMap // room for those of the index

	sent []skippedUnder // if the fact is a group's
}

// A part is one layer's claims on the fact.
type part struct {
	cursor *run.Cursor
	layer  *layer
	cold   *coldMap // or nil, if they are all in the workspace
	groups []coldGroup
	ties   tieTable
	taken  []takenClaims // by group
}

// takenClaims has a bit for each claim of a group that is in the workspace, and for each that is wanted there.
type takenClaims struct{ read, wanted uint16 }

// A seat is a claim's place in a part.
type seat struct{ part, place int32 }

// A revival is a claim in the workspace, and what it added to its cold map.
type revival struct {
	claim int
	role  verdict.Role
	hash  uint64
}

type tieSet map[verdict.Tie]bool

// search looks for a tie with find, unless that has been done and gave many claims.
func (s *tieSet) search(tie verdict.Tie, find func() (found int)) {
	const many = 8
	if tie != 0 && !(*s)[tie] && find() >= many {
		if *s == nil {
			*s = tieSet{}
		}
		(*s)[tie] = true
	}
}

func (r *remainder) clear() {
	for i := range r.parts {
		r.parts[i] = part{taken: r.parts[i].taken[:0]}
	}
	r.mapped, r.sums, r.parts, r.seats, r.revived, r.wanted, r.sought = false, sums{}, r.parts[:0], r.seats[:0], r.revived[:0], r.wanted[:0], nil
	r.cited.clear()
	r.sieve, r.sent = tieSieve{}, nil
}

// mapOf returns the one of some maps that holds for a layer under an edition, or nil.
func mapOf(maps []coldMap, l *layer, e *edition) *coldMap {
	for i := range maps {
		m := &maps[i]
		if m.layer != l.Sum() || m.terms != e.coldTerms {
			continue
		}
		// Looking for many revoked sources would cost more than reading every claim.
		if revoked := e.revoked[l.Origin]; m.revoked == revoked.hash || len(revoked.ties) <= m.places() {
			return m
		}
	}
	return nil
}

// gatherLive puts a fact in the workspace, but for the skippable claims that nothing is tied to. It takes the rows
// of summaries, and the claims beside those, only with summaries. It reports whether it took any.
func (b *workspace) gatherLive(s *snapshot, key run.Key, e *edition, maps []coldMap, summaries bool) (summarized bool) {
	r := &b.cold
	r.clear()
	b.entry.Reset(key)
	rows := s.parts(key, func(c *run.Cursor, isRow bool) {
		if l := s.ownLayer(c); l != nil {
			r.addPart(c, l, mapOf(maps, l, e))
		} else if summarized = summaries; summaries {
			gatherPart(&b.entry, c, isRow)
		}
	})
	for i := range rows {
		b.entry.Claims = append(b.entry.Claims, rows[i].Claims...)
	}
	for n := range r.parts {
		if r.parts[n].cold != nil {
			r.open(n, e, summarized)
		}
	}
	r.siftIfWorthwhile()
	r.meet(b.entry.Claims, true)
	for n := range r.parts {
		if r.parts[n].cold != nil {
			continue
		}
		from := len(b.entry.Claims)
		b.entry.Claims = new(r.parts[n].cursor.Body()).Claims(b.entry.Claims)
		for place := range len(b.entry.Claims) - from {
			r.seats = append(r.seats, seat{int32(n), int32(place)})
		}
		r.meet(b.entry.Claims[from:], r.mayConcern(r.parts[n].layer.Origin))
	}
	for k := 0; k < len(r.wanted); k++ {
		b.takeWanted(r.wanted[k])
	}
	return summarized
}

// siftIfWorthwhile makes a sieve if that costs less than to search every map for each new claim's ties.
func (r *remainder) siftIfWorthwhile() {
	const leastSearches, linksPerSearch = 64, 8
	var unmapped, maps, links int
	for n := range r.parts {
		if p := &r.parts[n]; p.cold == nil {
			unmapped += claimsAt(p.cursor)
		} else {
			maps, links = maps+1, links+p.ties.len()
		}
	}
	if maps < 2 || unmapped*maps < max(leastSearches, links/linksPerSearch) {
		return
	}
	r.sieve = newTieSieve(links)
	for n := range r.parts {
		if p := &r.parts[n]; p.cold != nil {
			r.sieve.add(&p.ties)
		}
	}
}

// meet wants what is tied to some claims that no map knows of. It passes over the first-hand ones, unless they may concern it.
func (r *remainder) meet(claims []run.Claim, firstHand bool) {
	for i := 0; i < len(claims) && r.mapped; i++ {
		if c := &claims[i].Claim; firstHand || c.Lineage != verdict.FirstHand {
			ties := verdict.TiesOf(c)
			r.wantTied(ties.Unseats)
			r.wantTied(ties.Needs[:]...)
		}
	}
}

// mayConcern reports whether a skippable claim may be tied to a first-hand one of an origin. Only a repeat is, across networks.
func (r *remainder) mayConcern(origin string) bool {
	return slices.ContainsFunc(r.parts, func(p part) bool {
		return p.cold != nil && (p.layer.Origin == origin || slices.ContainsFunc(p.cold.kinds, func(k coldKind) bool { return k.lineage == verdict.Repeat }))
	})
}

func (r *remainder) addPart(c *run.Cursor, l *layer, m *coldMap) {
	if slices.ContainsFunc(r.parts, func(p part) bool { return p.cold == m }) {
		m = nil // two layers have the same bytes, so this one's claims are copies
	}
	r.parts = slices.Grow(r.parts, 1)[:len(r.parts)+1]
	p := &r.parts[len(r.parts)-1]
	p.cursor, p.layer, p.cold = c, l, m
}

// open counts a part's skippable claims. It wants the live ones, and those that may have another role by now.
func (r *remainder) open(n int, e *edition, summarized bool) {
	p := &r.parts[n]
	m, now := p.cold, e.basisOf(p.layer.Origin)
	p.groups, p.ties = m.groupList(), tieTableOf(m.ties, m.places())
	p.taken = append(p.taken[:0], make([]takenClaims, len(p.groups))...)
	r.mapped, r.sums = true, r.plus(m.sums)
	for _, c := range m.cited {
		r.cited.add(c.teller, c.inputs)
	}
	stale := func(k coldKind) bool {
		// A retelling stands in for a revoked telling. Beside a summary, any hazard in sight can queue a fact.
		return m.revoked != now.revoked && (k.role == verdict.RoleRevoked || k.lineage != verdict.FirstHand) ||
			m.order != now.order && k.straddles || summarized && k.lineage == verdict.Repeat
	}
	anyStale := slices.ContainsFunc(m.kinds, stale)
	for g := range p.groups {
		claims := p.groups[g].liveClaims()
		for i := 0; i < run.GroupClaims && anyStale; i++ {
			if kind := p.groups[g].kinds[i]; kind > 0 && stale(m.kinds[kind-1]) {
				claims |= 1 << i
			}
		}
		r.want(n, g, claims)
	}
	if m.revoked != now.revoked {
		for _, tie := range e.revoked[p.layer.Origin].ties {
			r.wantTiedIn(n, tie)
		}
	}
}

func (r *remainder) want(part, group int, claims uint16) {
	t := &r.parts[part].taken[group]
	if claims &^= t.read; claims != 0 && t.wanted == 0 {
		r.wanted = append(r.wanted, seat{int32(part), int32(group)})
	}
	t.wanted |= claims
}

func (r *remainder) wantTiedIn(part int, tie verdict.Tie) (found int) {
	return r.parts[part].ties.find(tie, func(place int) { r.want(part, place/run.GroupClaims, 1<<(place%run.GroupClaims)) })
}

func (r *remainder) wantTied(ties ...verdict.Tie) {
	for _, tie := range ties {
		if r.sieve.lacks(tie) {
			continue
		}
		r.sought.search(tie, func() (found int) {
			for n := range r.parts {
				if r.parts[n].cold != nil {
					found += r.wantTiedIn(n, tie)
				}
			}
			return found
		})
	}
}

// takeWanted puts a group's wanted claims in the workspace, and wants what the skippable ones among them need.
func (b *workspace) takeWanted(group seat) {
	r := &b.cold
	p := &r.parts[group.part]
	t := &p.taken[group.place]
	claims := t.wanted
	t.read, t.wanted = t.read|claims, 0
	b.pick(p, int(group.place), claims, func(i, place int, kind *coldKind) {
		if r.seats = append(r.seats, seat{group.part, int32(place)}); kind == nil {
			return
		}
		c := &b.entry.Claims[i]
		if kind.role.IsInput() {
			hash := b.hashOf(c, new(kind.input()))
			r.revived = append(r.revived, revival{i, kind.role, hash})
			r.add(c.Lineage, kind.role, hash, -1)
			r.cited.add(c.Teller, -1)
		}
		r.wantTied(new(verdict.TiesOf(&c.Claim)).Needs[:]...)
	})
}

// pick adds some of a group's claims to the entry. It yields each one's place there and in its part, and its kind if it is skippable.
func (b *workspace) pick(p *part, group int, claims uint16, yield func(i, place int, kind *coldKind)) {
	g, i := &p.groups[group], len(b.entry.Claims)
	for b.entry.Claims = p.cursor.Pick(b.entry.Claims, g.at(), claims); i < len(b.entry.Claims); i, claims = i+1, claims&(claims-1) {
		var kind *coldKind
		n := bits.TrailingZeros16(claims)
		if g.kinds[n] > 0 {
			kind = &p.cold.kinds[g.kinds[n]-1]
		}
		yield(i, group*run.GroupClaims+n, kind)
	}
}

// borne reports whether the claims that a judge has just decided keep the remainder skippable.
func (r *remainder) borne(j *verdict.Judge, claims []verdict.Claim) bool {
	return !r.mapped || j.Bears(claims, func(yield func(verdict.SkipCondition) bool) {
		for i := range r.parts {
			if m := r.parts[i].cold; m != nil && !yield(m.condition) {
				return
			}
		}
	})
}

// listSkippable offers a page the skippable inputs that may belong on it, and puts those in the workspace beside a finding's.
func (b *workspace) listSkippable(page *topn.Set[listing], f *finding) {
	type candidate struct {
		bound listing
		part  *part
		group int
	}
	b.listSent(page, f)
	page.Sorted()
	beyond := func(x listing) bool { return page.Bound() != nil && page.Bound().compare(x) < 0 }
	var candidates []candidate
	for n := range b.cold.parts {
		p := &b.cold.parts[n]
		for g := range p.groups {
			if p.groups[g].rank != noRank && !beyond(p.groups[g].bound()) {
				candidates = append(candidates, candidate{p.groups[g].bound(), p, g})
			}
		}
	}
	slices.SortFunc(candidates, func(x, y candidate) int { return x.bound.compare(y.bound) })
	for _, c := range candidates {
		if beyond(c.bound) {
			break
		}
		b.pick(c.part, c.group, ^c.part.taken[c.group].read, func(i, _ int, kind *coldKind) {
			claim, in := &b.entry.Claims[i], verdict.Input{Role: verdict.RoleSuperseded}
			if kind != nil {
				in = kind.input()
			}
			if !in.Role.IsInput() || beyond(listing{billing: billingOf(&in), era: claim.Stamp.Era, latest: claim.Stamp.Latest}) {
				return
			}
			kept := len(b.claims)
			b.claims, b.details, f.Inputs = append(b.claims, claim.Claim), append(b.details, detail{b.hashOf(claim, &in), billingOf(&in)}), append(f.Inputs, in)
			b.entry.Claims[kept] = *claim
			page.Add(b.listing(kept))
		})
		b.entry.Claims = b.entry.Claims[:len(b.claims)]
	}
}
