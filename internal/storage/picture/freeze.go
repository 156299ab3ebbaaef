package picture

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"

	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// freeze returns a cold map of each layer that has a fact. It judges only what some earlier maps leave live.
func (b *bench) freeze(s *snapshot, key run.Key, e *edition, earlier []coldMap) ([]coldMap, error) {
	if key.Attribute == NameAttribute { // each input may be an alias
		return nil, nil
	}
	r := &b.cold
	defer r.clear()
	b.gatherLive(s, key, e, earlier, false)
	if err := s.err(); err != nil {
		return nil, err
	}
	b.receded = false
	frozen, spent := b.findFrozen(e.policy)
	if b.receded {
		return b.freeze(s, key, e, nil)
	} else if frozen == nil {
		return nil, nil
	}
	b.keepNeeded(frozen, spent)
	drafts, straddling := make([]coldDraft, len(r.parts)), b.judge.Straddling()
	for n := range drafts {
		drafts[n].begin(&r.parts[n], e)
	}
	recent := len(b.entry.Claims) - len(r.seats)
	for _, t := range r.thawed {
		drafts[r.seats[t.claim-recent].part].count(&b.entry.Claims[t.claim], t.role, t.hash, -1)
	}
	for k, at := range r.seats {
		i, d := recent+k, &drafts[at.part]
		if d.set(int(at.place), 0, !spent[i]); frozen[i] {
			d.freeze(b, i, int(at.place), straddling[i])
		}
	}
	maps := make([]coldMap, len(drafts))
	for n := range drafts {
		if len(drafts[n].kinds) > math.MaxUint8 {
			return nil, s.err()
		}
		maps[n] = drafts[n].finish(b, &r.parts[n])
	}
	return maps, s.err()
}

// findFrozen weighs the fact, and tells of each claim whether it is frozen and whether it is spent, both with home-only claims and without.
func (b *bench) findFrozen(policy *verdict.Policy) (frozen, spent []bool) {
	look := func(policy *verdict.Policy) (frozen, spent []bool) {
		if b.weigh(policy); len(b.entry.Claims) == 0 {
			return nil, nil
		}
		return b.judge.Frozen(b.claims, b.idOf), b.judge.Spent(b.claims)
	}
	if !slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.HomeOnly }) {
		return look(policy)
	}
	all := slices.Clone(b.entry.Claims)
	b.keepShareable()
	frozenToo, spentToo := look(policy.Abroad())
	shared := slices.Clone(b.inputs[:len(frozenToo)])
	b.entry.Claims = append(b.entry.Claims[:0], all...)
	frozen, spent = look(policy)
	for i, k := 0, 0; i < len(all); i++ {
		if all[i].HomeOnly {
			frozen[i] = false // a map's sums serve the verdict without it too
		} else {
			frozen[i], spent[i] = frozen[i] && frozenToo[k] && shared[k] == b.inputs[i], spent[i] && spentToo[k]
			k++
		}
	}
	return frozen, spent
}

// keepNeeded takes from the frozen claims those that are spent, and those that a live one needs.
func (b *bench) keepNeeded(frozen, spent []bool) {
	claims := b.entry.Claims
	table := tieTableOf(nil, len(claims))
	var links []uint64
	var live []int
	for i := range claims {
		if frozen[i] = frozen[i] && !spent[i]; frozen[i] {
			links = table.appendLinks(links, &claims[i].Claim, i)
		} else if !spent[i] {
			live = append(live, i)
		}
	}
	table.bytes = table.with(links, nil)
	var sought tieSet
	keep := func(tie verdict.Tie) {
		sought.search(tie, func() int {
			return table.find(tie, func(i int) {
				if frozen[i] {
					frozen[i], live = false, append(live, i)
				}
			})
		})
	}
	for k := 0; k < len(live) && len(links) > 0; k++ {
		for _, tie := range verdict.TiesOf(&claims[live[k]].Claim).Needs {
			keep(tie)
		}
	}
}

func (t *tieTable) appendLinks(links []uint64, c *verdict.Claim, place int) []uint64 {
	for _, tie := range verdict.TiesOf(c).Has {
		if tie != 0 {
			links = append(links, t.link(tie, place))
		}
	}
	return links
}

// A coldDraft is a cold map in the making.
type coldDraft struct {
	coldMap
	table       tieTable
	authorities citations
	frozen      []int32  // the claims on the bench that it adds
	links       []uint64 // theirs
}

func (d *coldDraft) begin(p *part, e *edition) {
	if old := p.cold; old != nil {
		d.sums, d.frost, d.kinds, d.groups, d.table = old.sums, slices.Clone(old.frost), slices.Clone(old.kinds), slices.Clone(old.groups), p.ties
		for _, c := range old.cited {
			d.authorities.add(c.teller, c.inputs)
		}
	} else {
		offsets := p.cursor.Groups()
		d.groups = make([]byte, len(offsets)*coldGroupBytes)
		for n, offset := range offsets {
			g := &d.groupList()[n]
			g.rank = noRank
			binary.LittleEndian.PutUint32(g.offset[:], uint32(offset))
		}
		d.table = tieTableOf(nil, d.places())
	}
	d.layer, d.basis = p.layer.Sum(), e.basisOf(p.layer.Origin)
}

func (d *coldDraft) count(c *run.Claim, role verdict.Role, hash uint64, sign int) {
	d.add(c.Lineage, role, hash, sign)
	d.authorities.add(c.Teller, sign)
}

func (d *coldDraft) set(place, kind int, live bool) *coldGroup {
	g, n := &d.groupList()[place/run.GroupClaims], place%run.GroupClaims
	g.kinds[n] = uint8(kind)
	binary.LittleEndian.PutUint16(g.live[:], g.liveClaims()&^(1<<n)|uint16(mark(live, 1))<<n)
	return g
}

// freeze takes claim i of a bench, which has been weighed.
func (d *coldDraft) freeze(b *bench, i, place int, straddles bool) {
	c, in := &b.entry.Claims[i], &b.inputs[i]
	kind := coldKind{in.Role, in.Class, in.Flags, c.Lineage, straddles}
	at := slices.Index(d.kinds, kind)
	if at < 0 {
		at, d.kinds = len(d.kinds), append(d.kinds, kind)
	}
	if g := d.set(place, 1+at, false); in.Role.IsInput() {
		g.lowerBound(b.details[i].billing, c.Stamp)
		d.count(c, in.Role, b.details[i].hash, +1)
	}
	d.frozen, d.links = append(d.frozen, int32(i)), d.table.appendLinks(d.links, &c.Claim, place)
}

// finish returns a map that is no part of a page.
func (d *coldDraft) finish(b *bench, p *part) coldMap {
	d.frost = b.judge.Chill(d.frost, b.claims, d.frozen)
	for i := range d.frost {
		d.frost[i].Era.Network = strings.Clone(d.frost[i].Era.Network)
	}
	d.ties = d.table.with(d.links, func(place int) bool {
		return p.taken[place/run.GroupClaims].read&(1<<(place%run.GroupClaims)) == 0
	})
	d.cited = slices.DeleteFunc(d.authorities.all, func(c citation) bool { return c.inputs == 0 })
	for _, g := range d.groupList() {
		d.live += bits.OnesCount16(g.liveClaims())
	}
	return d.coldMap
}
