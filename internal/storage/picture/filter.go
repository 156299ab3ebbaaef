package picture

import (
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A Filter chooses facts. A fact must pass every field that is set. Thing, Kind,
// Attribute, Value and Authority are lists: see Items.
type Filter struct {
	Key         answer.Key       // exactly this thing and, if it is given, this attribute
	Thing       string           // the thing's whole name, in its own letter case
	From        string           // the thing's name is this or later, in byte order
	Text        string           // each of its words occurs in the thing's id or Name
	Kind        string           // the thing's kind; see record.KindOf
	Attribute   string           // the fact's attribute
	Value       string           // the verdict's value, as a string, number or boolean is written
	Authority   string           // the authority of some input
	Statuses    []verdict.Status // any of these
	Box         geometry.Box     // touches the thing's place
	Area        *geometry.Atlas  // some region touches it
	Hazard      bool             // the verdict's value is one
	Unlisted    bool
	MayBeHazard bool          // it is one, or is unlisted: see Row.Unlisted
	Sort        geometry.Sort // the thing's shape has such parts
	Numbers     bool          // the verdict's value is a number
	Overdue     *bool         // the fact is past its due time, or is not
	Whole       bool          // each list is only one word, commas and all
	Unplaced    Unplaced      // which facts of a thing with no place pass Box and Area
	// Shareable also yields the rows that may pass only without their home-only reports. See Row.Shareable.
	Shareable bool
	// SharedNames has Text pass over home-only names, as Shareable does.
	SharedNames bool
	// Chosen has View.Things choose among all of a thing's facts, and only then apply the filter.
	Chosen bool
	// Gone also yields the rows, with no inputs, of facts that an id had only by a link or a summary.
	Gone bool
}

// Bounded reports whether the filter asks where a thing is.
func (f *Filter) Bounded() bool { return f.Box != nil || f.Area != nil }

// NarrowsNames reports whether any fact can fail the test of OfNames.
func (f *Filter) NarrowsNames() bool {
	return f.Key.Thing+f.Thing+f.Kind+f.Attribute != "" || f.Sort != 0 || f.Bounded()
}

// Unplaced says what a box or area makes of a thing with no place, which could be anywhere.
type Unplaced uint8

// The choices.
const (
	NoUnplaced Unplaced = iota // as on a map
	AllUnplaced
	WaryUnplaced     // all its facts but those that are known to be harmless
	OnlyWaryUnplaced // and no thing that has a place
)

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

// hasName is has, for a name that may have been saved with stray spaces or marks.
func (words anyOf) hasName(name string) bool {
	if words.has(name) {
		return true
	}
	folded := record.Fold(name)
	return folded != name && words.has(folded)
}

// A sieve is a Filter made ready for use.
type sieve struct {
	Filter

	things, kinds, attributes, values, authorities anyOf

	scalars []record.Value // those of values that spell a number or boolean
}

func sieveOf(f Filter) *sieve {
	s := &sieve{
		Filter: f, things: f.listOf(f.Thing), kinds: f.listOf(f.Kind), attributes: f.listOf(f.Attribute),
		values: f.listOf(f.Value), authorities: f.listOf(f.Authority),
	}
	for _, text := range s.values {
		if v := ValueOf(text); v.Kind != record.Text {
			s.scalars = append(s.scalars, v)
		}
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

// thing leaves Text to a searcher.
func (s *sieve) thing(name string, place *choice) bool {
	return (s.Key.Thing == "" || name == s.Key.Thing) &&
		(s.things == nil || slices.Contains(s.things, name)) &&
		(s.kinds == nil || s.kinds.hasName(record.KindOf(name))) &&
		(s.placed(place.shown) || s.Shareable && place.shared != place.shown && s.placed(place.shared))
}

func (s *sieve) placed(place geometry.Place) bool {
	switch {
	case s.Sort != 0 && !place.Shape.Has(s.Sort):
		return false
	case !s.Bounded():
		return true
	case !place.Known():
		return s.Unplaced != NoUnplaced
	}
	return s.Unplaced != OnlyWaryUnplaced && (s.Box == nil || s.Box.Touches(place)) && (s.Area == nil || s.Area.Touches(place))
}

func (s *sieve) fact(r *listed) bool {
	return (s.Key.Attribute == "" || r.key.Attribute == s.Key.Attribute) &&
		(s.attributes == nil || s.attributes.hasName(r.key.Attribute)) &&
		(s.Shareable && (r.marks&revealsHome != 0 || r.place.shown != r.place.shared) || s.verdictAt(r, r.place.shown))
}

// verdictAt tests the verdict of a thing whose place has passed.
func (s *sieve) verdictAt(r *listed, place geometry.Place) bool {
	return s.verdict(r) && (!s.Bounded() || s.Unplaced < WaryUnplaced || place.Known() || !r.harmless())
}

// harmless reports whether a verdict is an all-clear, a number short of its hazard or a description, in no queue. Any other number may be a limit.
func (r *listed) harmless() bool {
	return (r.concern == verdict.AllClear || r.concern == verdict.SafeReading) && !(Row{r}).MayLackReports() || r.concern == verdict.Descriptive && r.rank == 0 && r.value.Kind != record.Number
}

func (s *sieve) verdict(r *listed) bool {
	return (len(s.Statuses) == 0 || slices.Contains(s.Statuses, r.rule.Status())) &&
		(!s.Hazard || Row{r}.Hazard()) &&
		(!s.Unlisted || Row{r}.Unlisted()) &&
		(!s.MayBeHazard || Row{r}.Hazard() || Row{r}.Unlisted()) &&
		(s.Overdue == nil || *s.Overdue == Row{r}.Overdue()) &&
		(!s.Numbers || r.value.Kind == record.Number) &&
		(s.values == nil || s.hasValue(r.value)) &&
		(s.authorities == nil || slices.ContainsFunc(r.whole().authorities, s.authorities.has))
}

func (s *sieve) hasValue(v record.Value) bool {
	if v.Kind == record.Text {
		return s.values.has(v.Text)
	}
	return slices.Contains(s.scalars, v)
}
