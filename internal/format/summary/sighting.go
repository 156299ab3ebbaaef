package summary

import (
	"math"
	"strings"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

type sightingModel struct {
	sightingCount, sightingAttribute, lineage, sort ladder

	lastAt   int64 // in ticks
	atStep   arith.Signed
	atRest   ladder
	lastSpot [2]int64 // in billionths of a degree
	decimals ladder
	spotStep [2][mostDecimals + 1]*arith.Signed
	shapes   *speller
}

// The sorts of place.
const (
	nowhere = iota
	decimalPoint
	floatPoint
	shape
)

const mostDecimals = 9

// alsoThere is coded in the place of the lineage of a sighting that has Also. Release 0.4.0 calls that unreadable, and passes over it.
const alsoThere = 8

func (b *body) sightings(in []Sighting) {
	const tickMS = int64(record.Tick / 1e6)
	b.beginRow()
	for i, n := 0, b.small(&b.sightingCount, len(in)); i < n && b.spend(itemSize); i++ {
		s := at(in, i)
		s.Attribute, _ = b.word(&b.attributes, &b.sightingAttribute, s.Attribute)
		s.Teller = b.source(s.Teller, 0, 0).teller
		code := b.small(&b.lineage, max(int(s.Lineage), alsoThere*one(s.Also)))
		if s.Lineage, s.Also = verdict.Lineage(min(code, int(verdict.Unreadable))), code == alsoThere; s.Also {
			s.Lineage = verdict.FirstHand
		} else if s.Lineage == verdict.Bulletin {
			s.Bulletin = b.text(made(&b.refs[verdict.Bulletin]), strings.Clone(s.Bulletin))
		}
		b.lastAt += b.Signed(&b.atStep, s.At/tickMS-b.lastAt)
		s.At = max(0, b.lastAt*tickMS+int64(b.small(&b.atRest, int(s.At%tickMS))))
		if s.Place = b.place(s.Place); b.decoding {
			b.thing.Sightings = append(b.thing.Sightings, s)
		}
	}
}

// decimalsOf returns how many decimals spell both of a point's coordinates exactly, or -1.
func decimalsOf(p geometry.Place) int {
	for n := range mostDecimals + 1 {
		exact := func(degrees float64) bool {
			return math.Float64bits(float64(int64(math.Round(degrees*float64(powers[n]))))/float64(powers[n])) == math.Float64bits(degrees)
		}
		if exact(p.Point[0]) && exact(p.Point[1]) {
			return n
		}
	}
	return -1
}

func (b *body) place(p geometry.Place) geometry.Place {
	sort, decimals := nowhere, 0
	if p.Shape != "" {
		sort = shape
	} else if p.Known() {
		decimals = decimalsOf(p)
		sort = decimalPoint + one(decimals < 0)
	}
	switch b.small(&b.sort, sort) {
	case nowhere:
	case decimalPoint:
		decimals = mostDecimals - min(b.small(&b.decimals, mostDecimals-decimals), mostDecimals)
		for axis, degrees := range p.Point {
			scale, unit, model := float64(powers[decimals]), int64(powers[mostDecimals-decimals]), made(&b.spotStep[axis][decimals])
			n := b.lastSpot[axis] / unit
			n += b.Signed(model, int64(math.Round(degrees*scale))-n)
			p.Point[axis], b.lastSpot[axis] = float64(n)/scale, n*unit
		}
	case floatPoint:
		for axis, degrees := range p.Point {
			p.Point[axis] = math.Float64frombits(b.raw(math.Float64bits(degrees), 64))
		}
	default:
		text, _ := p.Shape.MarshalJSON() // its numbers are finite
		if text := b.text(made(&b.shapes), string(text)); b.decoding && b.err == nil {
			p = geometry.PlaceOf(text)
		}
	}
	if b.decoding && !(math.Abs(p.Point.Lon()) <= 180 && math.Abs(p.Point.Lat()) <= 90) {
		b.fail("a place is not on the globe")
	}
	return p
}
