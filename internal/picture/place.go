package picture

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"entente/internal/answer"
	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/verdict"
)

// An atlas is where a partition's things are. That follows from their sightings
// and the policy alone, and from no verdict. journal/places.md gives the reasons.
type atlas struct {
	sightings     slab[sighting]
	sightingIndex index
	places        slab[place]        // by thing
	concerns      slab[knownConcern] // by fact, once a map has shown it
	moved         []uint32           // the things whose places are out of date
	placedUnder   *verdict.Policy    // the policy of the others
}

type place struct {
	hash  uint64 // of the choice, as the change feed last told it
	first link
	choice
	moved bool
}

// A choice is the sightings that place a thing, with home-only reports and without.
// They are the same unless the home-only ones change where it is.
type choice struct{ shown, shared link }

func (p *Partition) unsettle(thing uint32) {
	if place := p.places.at(thing); !place.moved {
		place.moved, p.moved = true, append(p.moved, thing)
	}
}

// locate brings every place up to date, under the policy of the stored verdicts.
// The caller holds both locks.
func (p *Partition) locate() {
	if p.placedUnder != p.policy && p.placedUnder != nil && !p.placedUnder.SameButTime(p.policy) {
		p.concerns = slab[knownConcern]{}
		for thing := range p.things.used {
			if place := p.places.peek(thing); place != nil && place.first != 0 {
				p.unsettle(thing)
			}
		}
	}
	for _, thing := range p.moved {
		place := p.places.at(thing)
		place.choice, place.moved = p.choose(p.policy, place), false
		hash := p.hashChoice(thing, place.choice)
		if hash == place.hash {
			continue
		}
		p.localSum, place.hash = p.localSum+hash-place.hash, hash
		for id, f := range p.factsOf(thing) {
			if f.changed != 0 {
				p.touch(id)
			}
		}
	}
	p.moved, p.placedUnder = nil, p.policy
}

func (p *Partition) hashChoice(thing uint32, c choice) uint64 {
	s, b := p.sighting(c.shown), make([]byte, 0, 24)
	if c.shown == 0 {
		return 0
	}
	for _, degrees := range s.point {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(degrees))
	}
	if s.shape != 0 {
		b = binary.LittleEndian.AppendUint64(b, p.words.at(s.shape-1).hash)
	}
	if c.shown != c.shared {
		b = append(b, 1)
	}
	return xxh3.HashSeed(b, xxh3.HashString(p.nameOf(thing)))
}

// choiceUnder returns what places a thing now, under any policy. It needs no settling.
func (p *Partition) choiceUnder(policy *verdict.Policy, thing uint32) choice {
	switch place := p.places.peek(thing); {
	case place == nil:
		return choice{}
	case place.moved || policy != p.placedUnder:
		return p.choose(policy, place)
	default:
		return place.choice
	}
}

// chosen returns what placed a thing when its partition was last located.
func (p *Partition) chosen(thing uint32) choice {
	if place := p.places.peek(thing); place != nil {
		return place.choice
	}
	return choice{}
}

// A bid is a sighting that counts.
type bid struct {
	*sighting
	link  link
	class int
}

// A voice is whoever can take back a sighting on a fact: its source in any boot,
// or the issuer of its bulletin through any teller that gives it as high a class.
type voice struct {
	fact                   uint32
	lineage                verdict.Lineage
	network, name, witness string
	class                  int // of a bulletin
}

func (b bid) voice(policy *verdict.Policy) voice {
	if b.lineage == verdict.Bulletin {
		body, _ := policy.Treaty.IssuerOf(b.bulletin.name())
		return voice{fact: b.fact, lineage: b.lineage, name: body.Prefix, class: b.class}
	}
	t := record.TellerAt(b.teller)
	return voice{b.fact, b.lineage, t.Network, t.Source, t.WitnessName, 0}
}

func (p *Partition) choose(policy *verdict.Policy, place *place) choice {
	bids := make([]bid, 0, 4)
	for l, s := range p.sightingsOf(place) {
		if class, counts := policy.Trust(record.TellerAt(s.teller), s.lineage, s.bulletin.name()); counts && !p.replaced(s) {
			bids = append(bids, bid{s, l, class})
		}
	}
	shown := p.best(policy, bids)
	open := slices.DeleteFunc(bids, func(b bid) bool { return b.homeOnly })
	if len(open) == len(bids) {
		return choice{shown, shown}
	}
	shared := p.best(policy, open)
	// A place is no secret if a partner sees the same one.
	if p.where(p.sighting(shown)) == p.where(p.sighting(shared)) {
		shown = shared
	}
	return choice{shown, shared}
}

// best returns the sighting of the highest class, and of those the latest, that has
// not been withdrawn. Labels of different eras prove nothing, but this only chooses
// where to draw a thing.
//
// A point on a line or area says where its source stood, and not that the road has
// shrunk. So it gives way to such a shape, unless only the shape is of the lowest class.
func (p *Partition) best(policy *verdict.Policy, bids []bid) link {
	withdrawn := map[voice]int64{}
	for _, b := range bids {
		if !p.where(b.sighting).Known() {
			for v := b.voice(policy); v.class >= 0; v.class-- {
				withdrawn[v] = max(withdrawn[v], b.at)
			}
		}
	}
	stands := func(b bid) bool {
		if len(withdrawn) == 0 {
			return true
		}
		until, was := withdrawn[b.voice(policy)]
		return !was || b.at > until
	}
	first := func(fits func(bid) bool) (best bid) {
		for _, b := range bids {
			if (best.link == 0 || p.outbids(b, best)) && stands(b) && fits(b) {
				best = b
			}
		}
		return best
	}
	best := first(func(bid) bool { return true })
	if best.link == 0 || best.shape != 0 {
		return best.link
	}
	around := first(func(b bid) bool {
		return b.shape != 0 && b.class >= min(best.class, verdict.AboveLowest) && p.liesOn(best.sighting, b.sighting)
	})
	return cmp.Or(around.link, best.link)
}

func (p *Partition) outbids(a, b bid) bool {
	if order := cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.at, b.at)); order != 0 {
		return order > 0
	}
	return comparePlaces(p.where(a.sighting), p.where(b.sighting)) > 0
}

// situate gives a summary its thing's position. One that only home-only reports
// give makes the whole summary home-only.
func (p *Partition) situate(s *answer.Summary, c choice) {
	if at := p.sighting(c.shown).point; c.shown != 0 {
		s.Position, s.HomeOnly = &answer.Point{Lon: at.Lon(), Lat: at.Lat()}, s.HomeOnly || c.shown != c.shared
	}
}

func (p *Partition) placeOf(thing uint32) geometry.Place {
	return p.where(p.sighting(p.chosen(thing).shown))
}
