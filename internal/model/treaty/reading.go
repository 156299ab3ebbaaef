package treaty

import (
	"slices"
	"strings"
	"unicode"

	"example.org/entente/internal/model/record"
)

// A Sense is what a value means under a rule.
type Sense uint8

// The senses.
const (
	NoValue  Sense = iota // null, or a kind of value from a later format
	Hazard                // listed as one, or a number at or past hazard_at
	Unlisted              // the rule cannot read it, so it is never taken for an all-clear
	Clear                 // listed as clear, or any other number that fits the attribute
)

// Warns reports whether a value of this sense stands against an all-clear.
func (s Sense) Warns() bool { return s == Hazard || s == Unlisted }

// A Reading is a value as a rule reads it. Readings of one value are ==.
type Reading struct {
	Value record.Value // in the treaty's own spelling, if it has one
	Sense Sense

	tier uint8
	magnitude
}

// The tiers of caution, from the most cautious.
const (
	tierHazard = iota
	tierHazardousNumber
	tierUnlistedNumber
	tierUnlistedText
	tierUnlistedBool
	tierNumber
	tierClear
	tierNone
)

// IsNumber reports whether the reading is on the rule's scale of numbers.
func (x *Reading) IsNumber() bool { return x.tier == tierHazardousNumber || x.tier == tierNumber }

// Graver reports whether x is more cautious than y, where null lies between the warnings and the clear values.
func (x *Reading) Graver(y *Reading) bool {
	switch {
	case x.Sense == NoValue:
		return y.Sense == Clear
	case y.Sense == NoValue:
		return x.Sense.Warns()
	}
	return x.Compare(y) < 0
}

// Compare orders readings from the most cautious. It is 0 only for equal ones.
func (x *Reading) Compare(y *Reading) int {
	if x.tier != y.tier {
		return int(x.tier) - int(y.tier)
	}
	if x.tier == tierUnlistedText {
		return strings.Compare(x.Value.Text, y.Value.Text)
	}
	return x.compare(y.magnitude)
}

// Order returns two numbers that order readings as Compare does, except that they leave unlisted texts equal.
func (x *Reading) Order() (major int32, minor int64) {
	return int32(x.tier)<<17 + int32(x.major), x.minor
}

// Sense returns what a value means, however it is spelt.
func (r *Rule) Sense(v record.Value) Sense { return r.Read(v).Sense }

// Graded reports whether some values are more cautious than others.
func (r *Rule) Graded() bool { return len(r.Hazards) > 0 || r.HazardAt != nil || r.Numeric }

// AllClear reports whether a value is the least cautious that the rule lists, such as "open".
func (r *Rule) AllClear(v record.Value) bool {
	return len(r.Clear) > 0 && r.Read(v).Value == r.Clear[len(r.Clear)-1]
}

// Lifts reports whether y, in the place of x, would take caution away: x is graver, or is a restriction or limit that y withdraws.
func (r *Rule) Lifts(y, x record.Value) bool {
	said := r.Read(x)
	return said.Graver(new(r.Read(y))) || y.Kind == record.Withdrawn && r.Restricts(&said)
}

// ReadInto is Read for a verdict, which reads every live claim: it copies no value that it need not.
func (r *Rule) ReadInto(x *Reading, v *record.Value) {
	switch {
	case v.Kind == record.Number && !r.listsNumerals:
		r.placeNumber(x, v)
		return
	case v.Kind == record.Text:
		if known := r.listedText(v.Text); known != nil {
			*x = *known
			return
		}
	}
	*x = r.Read(*v)
}

// Read returns what the rule makes of a value.
func (r *Rule) Read(v record.Value) Reading {
	switch {
	case v.Kind >= record.Withdrawn:
		return Reading{Value: record.Value{Kind: record.Withdrawn}, tier: tierNone}
	case v.Kind == record.Number && !r.listsNumerals:
		return r.readNumber(v)
	case v.Kind == record.Text:
		if known := r.listedText(v.Text); known != nil {
			return *known
		}
	}
	if v.Kind != record.Text {
		if known, ok := r.readListed(v); ok {
			return known
		}
	} else if !r.Numeric && r.isNoWord(v.Text) {
		return Reading{Value: v, Sense: Unlisted, tier: tierUnlistedText}
	}
	word := Fold(v.String())
	if known, ok := r.words[word]; ok {
		return known
	}
	switch v.Kind {
	case record.Number:
		return r.readNumber(v)
	case record.Bool:
		return Reading{v, Unlisted, tierUnlistedBool, magnitude{minor: -v.Mant}}
	}
	if r.Numeric {
		if n, ok := r.numberIn(word); ok {
			return r.readNumber(n)
		}
	}
	return Reading{Value: v, Sense: Unlisted, tier: tierUnlistedText}
}

func (r *Rule) readListed(v record.Value) (Reading, bool) {
	if i := slices.Index(r.Clear, v); i >= 0 {
		return listed(v, Clear, i), true
	}
	i := slices.Index(r.Hazards, v)
	return listed(v, Hazard, i), i >= 0
}

// listedText is readListed for a text, and returns nil for none.
func (r *Rule) listedText(text string) *Reading {
	for i := range r.texts {
		if known := &r.texts[i]; known.Value.Text == text {
			return known
		}
	}
	return nil
}

// isNoWord spots most texts that fold to none of the rule's words. Folding keeps the length of one with only visible ASCII.
func (r *Rule) isNoWord(text string) bool {
	for i := range len(text) {
		if text[i] <= ' ' || text[i] >= unicode.MaxASCII {
			return false
		}
	}
	return r.outlines&outlineOf(text) == 0
}

// outlineOf returns a bit for a text's length and its first letter, in either case.
func outlineOf(text string) uint64 {
	if text == "" {
		return 1
	}
	return 1 << ((7*len(text) + int(text[0]|0x20)) % 64)
}

func listed(v record.Value, sense Sense, place int) Reading {
	if sense == Hazard {
		return Reading{v, sense, tierHazard, magnitude{major: int16(place)}}
	}
	return Reading{v, sense, tierClear, magnitude{major: int16(place)}}
}

func (r *Rule) readNumber(v record.Value) (x Reading) {
	r.placeNumber(&x, &v)
	return x
}

func (r *Rule) placeNumber(x *Reading, v *record.Value) {
	m := r.magnitudeOf(*v)
	x.Value, x.magnitude = *v, m
	switch {
	case r.HazardAt != nil && m.compare(r.hazardFrom) <= 0:
		x.Sense, x.tier = Hazard, tierHazardousNumber
	case r.Worded || !r.takesNumber(v, m):
		x.Sense, x.tier = Unlisted, tierUnlistedNumber
	default:
		x.Sense, x.tier = Clear, tierNumber
	}
}

// prepare works out what Read needs. Where two listed values fold alike, other
// spellings are read as the more cautious.
func (r *Rule) prepare() {
	r.words, r.listsNumerals = map[string]Reading{}, false
	add := func(values []record.Value, sense Sense) {
		for i, v := range slices.Backward(values) {
			word := Fold(v.String())
			_, isNumeral := record.ReadNumber(word)
			r.words[word], r.listsNumerals = listed(v, sense, i), r.listsNumerals || isNumeral
		}
	}
	add(r.Clear, Clear)
	for _, v := range r.Values {
		r.words[Fold(v.String())] = Reading{Value: v, Sense: Unlisted, tier: tierUnlistedText}
	}
	add(r.Hazards, Hazard)
	r.texts, r.outlines = nil, 0
	for word := range r.words {
		r.outlines |= outlineOf(word)
	}
	for _, v := range slices.Concat(r.Clear, r.Hazards) {
		if known, _ := r.readListed(v); v.Kind == record.Text {
			r.texts = append(r.texts, known)
		}
	}
	r.gravest, r.mildest = magnitude{major: -farthest}, magnitude{major: farthest}
	low, high := &r.mildest, &r.gravest
	if r.LowIsCautious {
		low, high = high, low
	}
	if r.Min != nil {
		*low = r.magnitudeOf(*r.Min)
	}
	if r.Max != nil {
		*high = r.magnitudeOf(*r.Max)
	}
	if r.HazardAt != nil {
		r.hazardFrom = r.magnitudeOf(*r.HazardAt)
	}
}

// Fold returns the spelling that a text shares with all that differ from it only
// in capitals, Unicode form, invisible characters, or the spaces, hyphens and
// underscores between its words.
func Fold(text string) string {
	text = record.Fold(text)
	if !strings.ContainsFunc(text, func(c rune) bool { return c == '_' || c == '-' || c > unicode.MaxASCII }) {
		return text
	}
	folded := []rune(text)
	for i := 1; i < len(folded)-1; i++ {
		if c := folded[i]; (c == '_' || unicode.Is(unicode.Pd, c)) && unicode.IsLetter(folded[i-1]) && unicode.IsLetter(folded[i+1]) {
			folded[i] = ' '
		}
	}
	return string(folded)
}
