package picture

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A choice is where a thing is, with home-only reports and without. That follows from its
// sightings and the policy alone, and from no verdict. journal/places.md gives the reasons.
type choice struct{ shown, shared geometry.Place }

// A rankedChoice also has the class of the report that leads to each place, by which linked ids choose among theirs.
type rankedChoice struct {
	choice
	shownClass, sharedClass int
}

// hash is the choice's part in what the change feed tells.
func (c *choice) hash(thing string) uint64 {
	if !c.shown.Known() && !c.shared.Known() {
		return 0
	}
	b := make([]byte, 0, 32)
	for _, degrees := range c.shown.Point {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(degrees))
	}
	if c.shown.Shape != "" {
		b = binary.LittleEndian.AppendUint64(b, xxh3.HashString(string(c.shown.Shape)))
	}
	if c.shown != c.shared {
		b = append(b, 1)
	}
	return xxh3.HashSeed(b, xxh3.HashString(thing))
}

// situate gives a summary its thing's position. One that only home-only reports
// give, or take away, makes the whole summary home-only.
func (c *choice) situate(s *answer.Summary) {
	if at := c.shown.Point; c.shown.Known() {
		s.Position = &answer.Point{Lon: at.Lon(), Lat: at.Lat()}
	}
	s.HomeOnly = s.HomeOnly || c.shown != c.shared
}

// A bid is a sighting that counts.
type bid struct {
	*run.Sighting
	class int
	at    moment
}

// A moment orders sightings.
type moment struct{ corrected, label int64 }

func timeOf(policy *verdict.Policy, s *run.Sighting) moment {
	if s.EraZero == 0 {
		return moment{policy.Order.Skews().CorrectUnfolded(s.Teller.Network, s.At), s.At}
	}
	return moment{policy.Order.Skews().Correct(s.Teller.Network, s.EraZero, s.At), s.At}
}

func (m moment) compare(other moment) int {
	return cmp.Or(cmp.Compare(m.corrected, other.corrected), cmp.Compare(m.label, other.label))
}

// lasts holds the last moment of each key.
type lasts[K comparable] map[K]moment

// cover reports whether a key has a moment that is no earlier than one.
func (l lasts[K]) cover(key K, at moment) bool {
	last, has := l[key]
	return has && at.compare(last) <= 0
}

func (l lasts[K]) note(key K, at moment) {
	if !l.cover(key, at) {
		l[key] = at
	}
}

// A voice is whoever can take back a sighting on a fact: its source in any boot,
// or the issuer of its bulletin through any teller that gives it as high a class. Only a feed takes back its own.
type voice struct {
	attribute              string
	lineage                verdict.Lineage
	network, name, witness string
	feed                   string
	class                  int // of a bulletin
}

func (b bid) voice(policy *verdict.Policy) voice {
	if b.Lineage == verdict.Bulletin {
		body, _ := policy.Treaty.IssuerOf(b.Bulletin)
		return voice{attribute: b.Attribute, lineage: b.Lineage, name: body.Prefix, feed: feedOf(b.Sighting), class: b.class}
	}
	return voice{b.Attribute, b.Lineage, b.Teller.Network, b.Teller.Source, b.Teller.WitnessName, feedOf(b.Sighting), 0}
}

// bidsOf takes all of a thing's sightings, and reorders them.
func bidsOf(policy *verdict.Policy, sightings []run.Sighting) []bid {
	sightings = run.PruneSightings(sightings)
	bids := make([]bid, 0, 4)
	for i := range sightings {
		s := &sightings[i]
		// A teller's later point takes the place of its shape, unless it lies on it.
		if i > 0 && sightings[i-1].Post == s.Post && (s.Shape == "" || !sightings[i-1].IsPoint() || !liesOn(sightings[i-1].Place, s.Place)) {
			continue
		}
		if class, counts := policy.Trust(s.Teller, s.Lineage, s.Bulletin); counts && !s.Aside {
			bids = append(bids, bid{s, class, timeOf(policy, s)})
		}
	}
	return bids
}

// choose also returns the bids that lead, with home-only ones and without.
func choose(policy *verdict.Policy, sightings []run.Sighting) (c rankedChoice, leaders [2]bid) {
	if !slices.ContainsFunc(sightings, func(s run.Sighting) bool { return s.Known() }) {
		return c, leaders // withdrawals are all that many things have
	}
	sightings, maybe, maybeShared := setBack(policy, sightings)
	bids := bidsOf(policy, sightings)
	c.shown, leaders[0] = best(policy, bids)
	c.shared, leaders[1] = c.shown, leaders[0]
	if open := slices.DeleteFunc(bids, func(b bid) bool { return b.HomeOnly }); len(open) < len(bids) {
		c.shared, leaders[1] = best(policy, open)
	}
	c.shown, c.shownClass = alsoAt(maybe, c.shown, leaders[0])
	c.shared, c.sharedClass = alsoAt(maybeShared, c.shared, leaders[1])
	return c, leaders
}

// best returns the place of the highest class, and of those the latest, that has
// not been withdrawn. That order is an estimate, but this only chooses
// where to draw a thing.
//
// A point on a line or area says where its source stood, and not that the road has
// shrunk. So it gives way to such a shape, unless only the shape is of the lowest class.
func best(policy *verdict.Policy, bids []bid) (_ geometry.Place, leader bid) {
	bids = withoutRelisted(policy, bids)
	stands := standsAmong(policy, bids)
	first := func(fits func(bid) bool) (best bid) {
		for _, b := range bids {
			if (best.Sighting == nil || b.compare(best) > 0) && stands(b) && fits(b) {
				best = b
			}
		}
		return best
	}
	best := first(func(bid) bool { return true })
	if best.Sighting == nil {
		return geometry.Place{}, best
	}
	if best.Shape != "" {
		return best.Place, best
	}
	around := first(func(b bid) bool { return givesWay(best.Place, best.class, b.Place, b.class) })
	return cmp.Or(around.Sighting, best.Sighting).Place, best
}

// givesWay reports whether a point of one class gives way to a place of another.
func givesWay(point geometry.Place, class int, to geometry.Place, ofClass int) bool {
	return to.Shape != "" && ofClass >= min(class, verdict.AboveLowest) && liesOn(point, to)
}

// standsAmong returns the test of whether a bid has not been withdrawn.
func standsAmong(policy *verdict.Policy, bids []bid) func(bid) bool {
	if !slices.ContainsFunc(bids, func(b bid) bool { return !b.Known() }) {
		return func(bid) bool { return true }
	}
	withdrawn, byBoot, byVoice := lasts[voice]{}, map[run.Post][]bid{}, map[voice][]bid{}
	for _, b := range bids {
		if !b.Known() && !isUnread(b.Sighting) {
			for v := b.voice(policy); v.class >= 0; v.class-- {
				if withdrawn.note(v, b.at); b.Lineage == verdict.Bulletin {
					plain := v
					plain.feed = "" // an issuer's list also ends its bulletins that are of none
					withdrawn.note(plain, b.at)
				}
			}
			if v := b.voice(policy); b.Lineage == verdict.FirstHand {
				byBoot[b.boot()], byVoice[v] = append(byBoot[b.boot()], b), append(byVoice[v], b)
			}
		}
	}
	return func(b bid) bool {
		// Within a post, pruning has put them in order. Between a boot's posts, no withdrawal takes the place of a higher number.
		toldBefore := func(w bid) bool { return w.Teller == b.Teller && w.Seq < b.Seq }
		switch v, own := b.voice(policy), byBoot[b.boot()]; {
		case slices.ContainsFunc(own, func(w bid) bool { return w.Seq > b.Seq && w.At == 0 && !w.Backdated }):
			return false
		case b.Known() && slices.ContainsFunc(own, toldBefore):
			return !slices.ContainsFunc(byVoice[v], func(w bid) bool { return !toldBefore(w) && b.at.compare(w.at) <= 0 })
		default:
			return !withdrawn.cover(v, b.at)
		}
	}
}

// boot returns what the posts have in common that are numbered together.
func (b bid) boot() run.Post {
	return run.Post{Attribute: b.Attribute, Teller: b.Teller, Lineage: b.Lineage}
}

func (b bid) compare(other bid) int {
	if c := cmp.Or(b.class-other.class, b.at.compare(other.at)); c != 0 {
		return c
	}
	return run.ComparePlaces(b.Place, other.Place)
}

// nearby is how far from a shape a point is still taken to be on it, in
// degrees: about 100 m, for a poor fix or a crew at the roadblock.
const nearby = 0.001

func liesOn(point, shape geometry.Place) bool {
	return geometry.Box{point.Point.Bound().Pad(nearby)}.Touches(shape)
}
