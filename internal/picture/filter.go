package picture

import (
	"slices"
	"strings"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A Filter chooses facts. A fact must pass every field that is set.
type Filter struct {
	Thing     string           // the thing's whole name
	Text      string           // occurs in the thing's name, in any letter case
	Kind      string           // the thing's kind; see record.KindOf
	Attribute string           // the fact's attribute
	Value     string           // the verdict's value, as a string, number or boolean is written
	Authority string           // the authority of some input
	Statuses  []verdict.Status // any of these
	Box       *Box             // holds the thing's position
	Unplaced  bool             // a thing with no position passes Box too
}

// A Box is an area in degrees, with its edges. If West is east of East, it spans
// the antimeridian.
type Box struct{ West, South, East, North float64 }

func (b *Box) holds(p answer.Point) bool {
	if p.Lat < b.South || p.Lat > b.North {
		return false
	}
	if b.West > b.East {
		return p.Lon >= b.West || p.Lon <= b.East
	}
	return p.Lon >= b.West && p.Lon <= b.East
}

// A sieve is a Filter made ready for one partition.
type sieve struct {
	Filter
	p         *Partition
	attribute uint32
	scalar    record.Value // Value, if it spells a number or boolean
	authority uint64
	shared    bool // other authorities have the same bit
}

func (p *Partition) sieve(f Filter) *sieve {
	s := &sieve{Filter: f, p: p, attribute: none}
	s.Text = strings.ToLower(f.Text)
	if word, ok := p.ids[f.Attribute]; ok {
		s.attribute = word
	}
	if f.Value == "true" || f.Value == "false" {
		s.scalar = record.BoolValue(f.Value == "true")
	} else if number, err := record.ParseNumber(f.Value); err == nil {
		s.scalar = number
	}
	s.authority, s.shared = p.picture.authorities.bit(f.Authority)
	return s
}

func (s *sieve) thing(id uint32) bool {
	if s.Box != nil {
		if at := s.p.position(id); at == (point{}) && !s.Unplaced || at != (point{}) && !s.Box.holds(at.degrees()) {
			return false
		}
	}
	return (s.Thing == "" || s.p.nameOf(id) == s.Thing) &&
		(s.Kind == "" || record.KindOf(s.p.nameOf(id)) == s.Kind) &&
		(s.Text == "" || strings.Contains(strings.ToLower(s.p.nameOf(id)), s.Text))
}

func (s *sieve) fact(f *fact) bool {
	return f.changed != 0 && // else it arrived after the read began
		(s.Attribute == "" || f.attribute == s.attribute) &&
		(len(s.Statuses) == 0 || slices.Contains(s.Statuses, f.rule.Status())) &&
		(s.Value == "" || s.hasValue(f)) &&
		(s.Authority == "" || f.authorities&s.authority != 0 && (!s.shared || s.hasAuthority(f)))
}

func (s *sieve) hasValue(f *fact) bool {
	v := s.p.value(f.kind, f.mant, f.exp)
	if v.Kind == record.Text {
		return v.Text == s.Value
	}
	return v == s.scalar
}

func (s *sieve) hasAuthority(f *fact) bool {
	for c := range s.p.claimsOf(f) {
		if record.TellerAt(c.teller).Authority == s.Authority {
			return true
		}
	}
	return false
}
