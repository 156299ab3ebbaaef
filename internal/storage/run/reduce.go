package run

import (
	"slices"
	"strings"

	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Reducer turns records into entries, in buffers that it reuses.
type Reducer struct {
	// Of the thing in hand. Its place comes first, and is known only at its end.
	thing  string
	facts  []reducedFact
	claims []Claim // of all its facts
	where  Entry
	placed bool

	entry     Entry
	stretches [][]record.Record // of one attribute each
	summer    record.Summer
	location  string // the last that was parsed, since a source tends to repeat its own
	place     geometry.Place
}

type reducedFact struct {
	attribute string
	label     uint64
	from      int // its first claim
}

// labelOf leaves a label's two low bytes zero, so that they need not be stored.
func labelOf(sum record.Sum) uint64 { return sum.Lo << (64 - 8*labelBytes) }

// Reduce takes records of one thing and one network, and yields entries in order of key.
func (d *Reducer) Reduce(records []record.Record, yield func(*Entry)) {
	d.stretches = d.stretches[:0]
	for from, i := 0, 0; i < len(records); i++ {
		if i+1 == len(records) || records[i+1].Attribute != records[i].Attribute {
			d.stretches, from = append(d.stretches, records[from:i+1]), i+1
		}
	}
	// Records that come from several blocks are many sorted stretches, which are far fewer to sort.
	slices.SortStableFunc(d.stretches, func(a, b []record.Record) int { return strings.Compare(a[0].Attribute, b[0].Attribute) })
	for _, stretch := range d.stretches {
		_, total := d.summer.Sums(stretch)
		d.addPart(stretch, total)
	}
	clear(d.stretches)
	d.endThing(yield)
}

// addPart goes backward, since most records are superseded by one of the next few of their session.
func (d *Reducer) addPart(records []record.Record, total record.Sum) {
	if n := len(d.facts); n == 0 || d.facts[n-1].attribute != records[0].Attribute {
		d.thing, d.facts = records[0].Thing, append(d.facts, reducedFact{attribute: records[0].Attribute, from: len(d.claims)})
	}
	d.facts[len(d.facts)-1].label += labelOf(total)
	claims := slices.Grow(d.claims, len(records))
	session := len(claims) // the first claim of the teller in hand
	for i := len(records) - 1; i >= 0; i-- {
		r, n := &records[i], len(claims)
		if speaksOfPlace(r) {
			d.where.Label, d.where.Sightings, d.placed = d.where.Label+labelOf(r.Sum()), d.appendSighting(d.where.Sightings, r), true
		}
		if session < n && claims[session].Teller != r.Teller {
			session = n
		} else if session < n && claims[n-1].HomeOnly == r.HomeOnly && claims[n-1].PlainlySpares(r) {
			continue
		}
		c := &claims[:n+1][n]
		c.Teller, c.Seq, c.Value, c.Stamp, c.Reading, c.Confidence = r.Teller, r.Seq, r.Value, r.Stamp, r.ObservedAt, r.Confidence
		c.Lineage, c.Ref = verdict.LineageOf(r)
		if c.Marks, c.HomeOnly = 0, r.HomeOnly; session == n || !isSpent(c, claims[session:]) {
			c.Extra, c.Until, claims = extraOf(r.Extra), r.Extra.Until(), claims[:n+1]
		}
	}
	d.claims = claims
}

// isSpent looks only at a few later claims, and leaves the rest to PruneClaims.
func isSpent(x *Claim, later []Claim) bool {
	const most = 6
	if x.Lineage == verdict.Bulletin {
		return false
	}
	for i := range later[:min(len(later), most)] {
		if y := &later[i]; y.HomeOnly == x.HomeOnly && verdict.Spares(&y.Claim, &x.Claim) {
			return true
		}
	}
	return false
}

func (d *Reducer) endThing(yield func(*Entry)) {
	if d.placed {
		d.where.Key, d.where.Sightings = Key{Thing: d.thing}, PruneSightings(d.where.Sightings)
		yield(&d.where)
		d.where.Reset(Key{})
	}
	for i, f := range d.facts {
		to := len(d.claims)
		if i+1 < len(d.facts) {
			to = d.facts[i+1].from
		}
		d.entry = Entry{Key: Key{d.thing, f.attribute, true}, Label: f.label, Claims: PruneClaims(d.claims[f.from:to:to])}
		yield(&d.entry)
	}
	d.facts, d.claims, d.placed, d.location = d.facts[:0], d.claims[:0], false, ""
}

// close ends the last thing, and lets go of its strings, which are parts of the records.
func (d *Reducer) close(yield func(*Entry)) {
	const mostClaims = 1 << 14
	if d.endThing(yield); cap(d.claims) > mostClaims {
		d.claims = nil
	}
	if d.facts != nil { // or it has had no records since it was last closed
		clear(d.claims[:cap(d.claims)])
	}
	*d = Reducer{claims: d.claims}
}
