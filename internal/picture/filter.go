package picture

import (
	"slices"
	"strings"

	"entente/internal/answer"
	"entente/internal/model/geometry"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A Filter chooses facts. A fact must pass every field that is set. Thing, Kind,
// Attribute, Value and Authority are lists: see Items.
type Filter struct {
	Key       answer.Key       // exactly this thing and, if it is given, this attribute
	Thing     string           // the thing's whole name, in its own letter case
	Text      string           // occurs in the thing's name, in any letter case
	Kind      string           // the thing's kind; see record.KindOf
	Attribute string           // the fact's attribute
	Value     string           // the verdict's value, as a string, number or boolean is written
	Authority string           // the authority of some input
	Statuses  []verdict.Status // any of these
	Box       geometry.Box     // touches the thing's place
	Sort      geometry.Sort    // the thing's shape has such parts
	Numbers   bool             // the verdict's value is a number
	Whole     bool             // each list is only one word, commas and all
	Unplaced  bool             // a thing with no place passes Box too
}

// Items returns what a list has between its commas, without the spaces around each.
// A word passes the list if it is any of these in any letter case, or the whole
// list, since a name may have a comma of its own.
func Items(list string) (items []string) {
	for item := range strings.SplitSeq(list, ",") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// anyOf is the words that pass a list, or nil if it is not set.
type anyOf []string

func (f *Filter) listOf(list string) anyOf {
	switch {
	case list == "":
		return nil
	case f.Whole:
		return anyOf{list}
	}
	return slices.Compact(append(Items(list), list))
}

func (words anyOf) has(word string) bool {
	return slices.ContainsFunc(words, func(w string) bool { return strings.EqualFold(w, word) })
}

// A sieve is a Filter made ready for one partition.
type sieve struct {
	Filter
	p *Partition

	things, kinds, attributes, values, authorities anyOf

	scalars []record.Value // those of values that spell a number or boolean
	bits    uint64         // of authorities
	shared  bool           // other authorities may have the same bits
}

func (p *Partition) sieve(f Filter) *sieve {
	s := &sieve{
		Filter: f, p: p, things: f.listOf(f.Thing), kinds: f.listOf(f.Kind), attributes: f.listOf(f.Attribute),
		values: f.listOf(f.Value), authorities: f.listOf(f.Authority),
	}
	s.Text = strings.ToLower(f.Text)
	for _, text := range s.values {
		if v := ValueOf(text); v.Kind != record.Text {
			s.scalars = append(s.scalars, v)
		}
	}
	if s.authorities != nil {
		s.bits, s.shared = p.picture.authorities.bits(s.authorities.has)
	}
	return s
}

// ValueOf returns the number or boolean that an item of Filter.Value spells, or else its text.
func ValueOf(item string) record.Value {
	if truth := strings.EqualFold(item, "true"); truth || strings.EqualFold(item, "false") {
		return record.BoolValue(truth)
	}
	if number, err := record.ParseNumber(item); err == nil {
		return number
	}
	return record.TextValue(item)
}

func (s *sieve) thing(id uint32) bool {
	return (s.Key.Thing == "" || s.p.nameOf(id) == s.Key.Thing) &&
		(s.things == nil || slices.Contains(s.things, s.p.nameOf(id))) &&
		(s.kinds == nil || s.kinds.has(record.KindOf(s.p.nameOf(id)))) &&
		(s.Text == "" || strings.Contains(strings.ToLower(s.p.nameOf(id)), s.Text)) &&
		(s.Sort == 0 || s.p.placeOf(id).Shape.Has(s.Sort)) &&
		(s.Box == nil || s.inBox(s.p.placeOf(id)))
}

func (s *sieve) inBox(place geometry.Place) bool {
	return s.Unplaced && !place.Known() || s.Box.Touches(place)
}

func (s *sieve) fact(f *fact) bool {
	return f.changed != 0 && // else it arrived after the read began
		(s.Key.Attribute == "" || s.p.text(f.attribute) == s.Key.Attribute) &&
		(s.attributes == nil || s.attributes.has(s.p.text(f.attribute))) &&
		(len(s.Statuses) == 0 || slices.Contains(s.Statuses, f.rule.Status())) &&
		(!s.Numbers || f.kind == record.Number) &&
		(s.values == nil || s.hasValue(f)) &&
		(s.authorities == nil || f.authorities&s.bits != 0 && (!s.shared || s.hasAuthority(f)))
}

func (s *sieve) hasValue(f *fact) bool {
	v := s.p.value(f.kind, f.mant, f.exp)
	if v.Kind == record.Text {
		return s.values.has(v.Text)
	}
	return slices.Contains(s.scalars, v)
}

func (s *sieve) hasAuthority(f *fact) bool {
	for c := range s.p.claimsOf(f) {
		if s.authorities.has(record.TellerAt(c.teller).Authority) {
			return true
		}
	}
	return false
}
