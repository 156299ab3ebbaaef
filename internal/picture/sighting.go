package picture

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/paulmach/orb"

	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A sighting is one teller's last word, in its reports on one fact, on where the
// thing is. It outlasts the claim that brought it, since most reports give no
// location. A withdrawal is a sighting of nowhere.
type sighting struct {
	point    orb.Point
	seq      uint64
	at       int64  // see labelMS
	shape    uint32 // one more than the id of a word, or zero
	next     link   // the thing's next sighting
	bulletin bulletinID
	post
}

// A post has at most one sighting. A teller's points have a post apart from its
// shapes and withdrawals, since its later point on its own line leaves the line standing.
type post struct {
	fact, teller      uint32
	lineage           verdict.Lineage
	homeOnly, isPoint bool
}

func (w post) hash() uint32 { return hashNumber(uint64(w.fact)<<32 | uint64(w.teller)) }

// A link is one more than the id of a sighting, or zero for none.
type link uint32

// labelMS returns the label of a stamp's end in Unix milliseconds, or zero if it has none.
func labelMS(s record.Stamp) int64 {
	if s.Latest == record.NoLatest {
		return 0
	}
	return max(0, s.Era.Label(time.Duration(s.Latest)*record.Tick).UnixMilli())
}

// sight notes the locations and withdrawals in a run, whether or not their claims are kept.
func (p *Partition) sight(thing uint32, run []record.Record) {
	// Backwards, so that most locations replace nothing.
	for i := range slices.Backward(run) {
		if r := &run[i]; r.Value.Kind == record.Withdrawn || r.Extra != nil && r.Extra.Location != "" {
			p.sightOne(thing, r)
		}
	}
}

func (p *Partition) sightOne(thing uint32, r *record.Record) {
	id, _ := p.findFact(thing, r.Attribute)
	lineage, bulletin := verdict.LineageOf(r)
	if lineage != verdict.Bulletin {
		bulletin = ""
	}
	w := post{fact: id, teller: r.Teller.Index, lineage: lineage, homeOnly: r.HomeOnly}
	s := p.findSighting(w)
	if s != nil && s.seq > r.Seq {
		return
	}
	var where geometry.Place
	if r.Value.Kind != record.Withdrawn {
		if where = geometry.PlaceOf(r.Extra.Location); !where.Known() {
			return
		}
	}
	if w.isPoint = where.Known() && where.Shape == ""; w.isPoint {
		if s = p.findSighting(w); s != nil && s.seq > r.Seq {
			return
		}
	}
	at := labelMS(r.Stamp)
	// Of two copies the earlier stands, so that a retry does not make a sighting newer.
	if s == nil {
		s = p.addSighting(thing, w)
	} else if s.seq == r.Seq && cmp.Or(cmp.Compare(at, s.at), comparePlaces(where, p.where(s)), strings.Compare(bulletin, s.bulletin.name())) >= 0 {
		return
	}
	was := *s
	s.point, s.seq, s.at, s.shape, s.bulletin = where.Point, r.Seq, at, 0, holdBulletin(bulletin)
	if where.Shape != "" {
		s.shape = p.hold(string(where.Shape)) + 1
	}
	if was.bulletin.release(); was.shape != 0 {
		p.release(was.shape - 1)
	}
	p.unsettle(thing)
}

// replaced reports whether the sighting at a teller's other post has taken this one's place.
func (p *Partition) replaced(s *sighting) bool {
	w := s.post
	w.isPoint = !w.isPoint
	other := p.findSighting(w)
	if other == nil {
		return false
	}
	if s.isPoint {
		return other.seq >= s.seq
	}
	return other.seq > s.seq && (s.shape == 0 || !p.liesOn(other, s))
}

// nearby is how far from a shape a point is still taken to be on it, in
// degrees: about 100 m, for a poor fix or a crew at the roadblock.
const nearby = 0.001

func (p *Partition) liesOn(point, shape *sighting) bool {
	return geometry.Box{point.point.Bound().Pad(nearby)}.Touches(p.where(shape))
}

func (p *Partition) findSighting(w post) *sighting {
	for id := range p.sightingIndex.candidates(w.hash()) {
		if s := p.sightings.at(id); s.post == w {
			return s
		}
	}
	return nil
}

func (p *Partition) addSighting(thing uint32, w post) *sighting {
	place := p.places.reach(thing)
	id := p.sightings.add(sighting{post: w, next: place.first})
	place.first = link(id + 1)
	p.sightingIndex.insert(id, func(id uint32) uint32 { return p.sightings.at(id).hash() })
	return p.sightings.at(id)
}

// sightingsOf yields a thing's sightings, in an order that must reach no answer.
func (p *Partition) sightingsOf(place *place) iter.Seq2[link, *sighting] {
	return func(yield func(link, *sighting) bool) {
		for l := place.first; l != 0 && yield(l, p.sighting(l)); {
			l = p.sighting(l).next
		}
	}
}

// nowhere stands for no sighting. It is never written to.
var nowhere sighting

func (p *Partition) sighting(l link) *sighting {
	if l == 0 {
		return &nowhere
	}
	return p.sightings.at(uint32(l - 1))
}

func (p *Partition) where(s *sighting) geometry.Place {
	if s.shape == 0 {
		return geometry.Place{Point: s.point}
	}
	return geometry.Place{Point: s.point, Shape: geometry.Shape(p.text(s.shape - 1))}
}

// comparePlaces breaks ties in the same way on every node.
func comparePlaces(a, b geometry.Place) int {
	return cmp.Or(slices.Compare(a.Point[:], b.Point[:]), cmp.Compare(a.Shape, b.Shape))
}
