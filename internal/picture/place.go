package picture

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"entente/internal/record"
)

// A spot is one report's word on where its thing is. The zero spot is nowhere.
type spot struct {
	weight int64
	at     int64 // see labelMS
	point  point
}

// better returns the spot with more weight, or else the later label. Labels of
// different eras prove nothing, but this only chooses where to draw a thing.
func better(a, b spot) spot {
	if cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.at, b.at),
		cmp.Compare(a.point.x, b.point.x), cmp.Compare(a.point.y, b.point.y)) > 0 {
		return a
	}
	return b
}

// labelMS returns the label of a stamp's end in Unix milliseconds, or zero if it has none.
func labelMS(s record.Stamp) int64 {
	if s.Latest == record.NoLatest {
		return 0
	}
	return max(0, s.Era.Label(time.Duration(s.Latest)*record.Tick).UnixMilli())
}

// A place is where a thing is: where its weightiest located input says, or if it
// has none, where the last report that ever had a location said.
type place struct {
	shown    point
	lastSeen spot // of no weight
}

// sight notes the locations in a run, whether or not their claims are kept.
func (p *Partition) sight(thing uint32, run []record.Record) {
	// Backwards, so that most locations are too old to need parsing.
	for i := len(run) - 1; i >= 0; i-- {
		r := &run[i]
		if r.Extra == nil || r.Extra.Location == "" {
			continue
		}
		id, _ := p.findFact(thing, r.Attribute)
		p.facts.at(id).marks |= isLocated
		place, seen := p.places.reach(thing), spot{at: labelMS(r.Stamp)}
		if seen.at < place.lastSeen.at {
			continue
		}
		if seen.point = pointOf(r.Extra.Location); seen.point != (point{}) && better(seen, place.lastSeen) != place.lastSeen {
			place.lastSeen = seen
			p.soil(id)
		}
	}
}

// locate works out again where some things are, after their facts were judged.
func (p *Partition) locate(things []uint32) {
	slices.Sort(things)
	for _, thing := range slices.Compact(things) {
		place := p.places.reach(thing)
		best := place.lastSeen
		for id := range p.factsOf(thing) {
			if s := p.spots.peek(id); s != nil {
				best = better(best, *s)
			}
		}
		if best.point == place.shown {
			continue
		}
		name := p.nameOf(thing)
		p.localSum += best.point.hash(name) - place.shown.hash(name)
		place.shown = best.point
		for id, f := range p.factsOf(thing) {
			if f.changed != 0 {
				p.touch(id)
			}
		}
	}
}

func (p point) hash(thing string) uint64 {
	if p == (point{}) {
		return 0
	}
	return xxh3.Hash(append(binary.LittleEndian.AppendUint64(nil, uint64(p.x)<<32|uint64(p.y)), thing...))
}

func (p *Partition) position(thing uint32) point {
	if place := p.places.peek(thing); place != nil {
		return place.shown
	}
	return point{}
}
