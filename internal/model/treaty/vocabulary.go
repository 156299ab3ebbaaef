package treaty

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/tomlfile"
)

// A Type is the sort of value that an attribute takes.
type Type string

// The types. An attribute that states none takes any value.
const (
	TypeText    Type = "text"
	TypeNumber  Type = "number"
	TypeCount   Type = "count" // a whole number, not below 0
	TypeBoolean Type = "boolean"
	TypeTime    Type = "time" // text in the form of RFC 3339
)

// A Vocabulary says which values fit an attribute. Its zero value takes any.
type Vocabulary struct {
	Type     Type
	Unit     string         // of a number
	Min, Max *record.Value  // of a number
	Values   []record.Value // those that are neither hazards nor clear
}

var vocabularyKeys = []string{"type", "unit", "min", "max", "values"}

func (v *Vocabulary) isNumber() bool { return v.Type == TypeNumber || v.Type == TypeCount }

// readVocabulary completes a rule whose other settings have been read.
func (r *Rule) readVocabulary(table tomlfile.Setting, words speller) {
	if s := table.Get("type"); s.Present() {
		types := []string{string(TypeText), string(TypeNumber), string(TypeCount), string(TypeBoolean), string(TypeTime)}
		r.Type = Type(types[s.Choice(types...)])
		if r.Numeric = r.isNumber(); r.Type != TypeText && !table.Get("clear").Present() {
			r.Clear = nil // the default's "open" is no depth, and must not pass for a safe one
		}
		r.Worded = !r.Numeric && table.Get("clear").Present() && len(r.Clear) > 0
	}
	for _, key := range []string{"unit", "min", "max", "hazard_at"} {
		if s := table.Get(key); s.Present() && !r.isNumber() && (key != "hazard_at" || r.Type != "") {
			s.Fail(`needs type = "number" or "count"`)
		}
	}
	if s := table.Get("unit"); s.Present() {
		r.Unit = words.name(s)
	}
	r.Values = readValues(table.Get("values"), words)
	if slices.ContainsFunc(r.Values, func(v record.Value) bool { return v.Kind != record.Text }) {
		table.Get("values").Fail(`may hold only text in quotes: for true and false, use type = "boolean"`)
	}
	r.readRange(table)
}

func (r *Rule) readRange(table tomlfile.Setting) {
	if r.Type == TypeCount {
		r.Min = new(record.NumberValue(0, 0))
	}
	if s := table.Get("min"); s.Present() {
		r.Min = new(s.Number())
	}
	if s := table.Get("max"); s.Present() {
		if r.Max = new(s.Number()); r.Min != nil && below(*r.Max, *r.Min) {
			s.Fail("is below min")
		}
	}
	if s := table.Get("hazard_at"); s.Present() && !r.inRange(*r.HazardAt) {
		s.Fail("lies outside min and max")
	}
}

func below(a, b record.Value) bool {
	ascending := Rule{LowIsCautious: true}
	return ascending.magnitudeOf(a).compare(ascending.magnitudeOf(b)) < 0
}

func (v *Vocabulary) inRange(n record.Value) bool {
	return (v.Min == nil || !below(n, *v.Min)) && (v.Max == nil || !below(*v.Max, n))
}

// takesNumber is given the number's magnitude too.
func (r *Rule) takesNumber(n *record.Value, m magnitude) bool {
	return r.Type == "" || r.isNumber() && m.compare(r.gravest) >= 0 && m.compare(r.mildest) <= 0 && (r.Type != TypeCount || n.Exp >= 0)
}

// numberIn reads a folded text that is one number, with or without the rule's unit.
func (v *Vocabulary) numberIn(word string) (record.Value, bool) {
	return record.ReadNumber(strings.TrimSpace(strings.TrimSuffix(word, Fold(v.Unit))))
}

// Misfit says what a value should have been, or returns nil if it fits the attribute,
// in any spelling. An attribute that lists its own clear values or its values takes only those
// and its hazards. A misfit is still weighed: as a hazard if it is one, and otherwise as Unlisted.
func (r *Rule) Misfit(v record.Value) error {
	read := r.Read(v)
	switch v = read.Value; {
	case read.Sense == NoValue || r.fits(v):
		return nil
	case r.Numeric:
		return errors.New("should be " + r.describeNumber())
	case r.Type == TypeBoolean:
		return errors.New("should be true or false")
	case r.Type == TypeTime:
		return errors.New("should be an RFC 3339 time, such as 2027-01-02T03:10:07Z")
	default:
		return fmt.Errorf("should be one of %q", slices.Concat(r.Hazards, r.Values, r.Clear))
	}
}

// fits takes a value as Read spells it.
func (r *Rule) fits(v record.Value) bool {
	switch {
	case r.Numeric && v.Kind == record.Number:
		return r.takesNumber(&v, r.magnitudeOf(v))
	case slices.Contains(r.Clear, v) || slices.Contains(r.Hazards, v) || slices.Contains(r.Values, v):
		return true
	case r.Type == TypeBoolean:
		return v.Kind == record.Bool
	case r.Type == TypeTime:
		_, err := time.Parse(time.RFC3339, v.Text)
		return err == nil
	}
	return !r.Numeric && !r.Worded && len(r.Values) == 0
}

func (v *Vocabulary) describeNumber() string {
	text := "a number"
	if v.Type == TypeCount {
		text = "a whole number"
	}
	if v.Unit != "" {
		text += " of " + v.Unit
	}
	if v.Min != nil {
		text += ", at least " + v.Min.String()
	}
	if v.Max != nil {
		text += ", at most " + v.Max.String()
	}
	return text
}
