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

// mapCold returns a cold map of each layer that has a fact. It judges only what some earlier maps leave live.
func (b *workspace) mapCold(s *snapshot, key run.Key, e *edition, earlier []coldMap) ([]coldMap, error) {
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
	skippable, spent := b.findSkippable(e.policy)
	if b.receded {
		return b.mapCold(s, key, e, nil)
	} else if skippable == nil {
		return nil, nil
	}
	b.keepNeeded(skippable, spent)
	drafts, straddling := make([]coldDraft, len(r.parts)), b.judge.Straddling()
	for n := range drafts {
		drafts[n].begin(&r.parts[n], e)
	}
	recent := len(b.entry.Claims) - len(r.seats)
	for _, t := range r.revived {
		drafts[r.seats[t.claim-recent].part].count(&b.entry.Claims[t.claim], t.role, t.hash, -1)
	}
	for k, at := range r.seats {
		i, d := recent+k, &drafts[at.part]
		if d.set(int(at.place), 0, !spent[i]); skippable[i] {
			d.mapCold(b, i, int(at.place), straddling[i])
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

// findSkippable weighs the fact, and tells of each claim whether it is skippable and whether it is spent, both with home-only claims and without.
func (b *workspace) findSkippable(policy *verdict.Policy) (skippable, spent []bool) {
	look := func(policy *verdict.Policy) (skippable, spent []bool) {
		if b.weigh(policy); len(b.entry.Claims) == 0 {
			return nil, nil
		}
		return b.judge.Skippable(b.claims, b.idOf), b.judge.Spent(b.claims)
	}
	if !slices.ContainsFunc(b.entry.Claims, func(c run.Claim) bool { return c.HomeOnly }) {
		return look(policy)
	}
	all := slices.Clone(b.entry.Claims)
	b.keepShareable()
	skippableToo, spentToo := look(policy.Abroad())
	shared := slices.Clone(b.inputs[:len(skippableToo)])
	b.entry.Claims = append(b.entry.Claims[:0], all...)
	skippable, spent = look(policy)
	for i, k := 0, 0; i < len(all); i++ {
		if all[i].HomeOnly {
			skippable[i] = false // a map's sums serve the verdict without it too
		} else {
			skippable[i], spent[i] = skippable[i] && skippableToo[k] && shared[k] == b.inputs[i], spent[i] && spentToo[k]
			k++
		}
	}
	return skippable, spent
}

// keepNeeded takes from the skippable claims those that are spent, and those that a live one needs.
func (b *workspace) keepNeeded(skippable, spent []bool) {
	claims := b.entry.Claims
	table := tieTableOf(nil, len(claims))
	var links []uint64
	var live []int
	for i := range claims {
		if skippable[i] = skippable[i] && !spent[i]; skippable[i] {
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
				if skippable[i] {
					skippable[i], live = false, append(live, i)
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
	skippable   []int32  // the claims in the workspace that it adds
	links       []uint64 // theirs
}

func (d *coldDraft) begin(p *part, e *edition) {
	if old := p.cold; old != nil {
		d.sums, d.condition, d.kinds, d.groups, d.table = old.sums, slices.Clone(old.condition), slices.Clone(old.kinds), slices.Clone(old.groups), p.ties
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

// mapCold takes claim i of a workspace, which has been weighed.
func (d *coldDraft) mapCold(b *workspace, i, place int, straddles bool) {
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
	d.skippable, d.links = append(d.skippable, int32(i)), d.table.appendLinks(d.links, &c.Claim, place)
}

// finish returns a map that is no part of a page.
func (d *coldDraft) finish(b *workspace, p *part) coldMap {
	d.condition = b.judge.Tighten(d.condition, b.claims, d.skippable)
	for i := range d.condition {
		d.condition[i].Era.Network = strings.Clone(d.condition[i].Era.Network)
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
