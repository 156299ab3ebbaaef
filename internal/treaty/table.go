package treaty

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"entente/internal/record"
)

// An Error is a mistake in a treaty's text.
type Error struct {
	Line    int // from 1
	Problem string
}

func (e *Error) Error() string { return fmt.Sprintf("treaty line %d: %s", e.Line, e.Problem) }

// A reading is one pass over a treaty. It keeps the first mistake it meets.
type reading struct {
	places places
	err    *Error
}

// A setting is one decoded value, and where it stands. Its methods return a
// zero value after noting a mistake, so that callers need not check each one.
type setting struct {
	*reading
	path  string
	name  string
	value any // nil if the setting is absent
}

func (s setting) present() bool { return s.value != nil }

func (s setting) fail(format string, args ...any) {
	if s.err == nil {
		s.err = &Error{Line: s.places.line(s.path), Problem: s.name + " " + fmt.Sprintf(format, args...)}
	}
}

func (s setting) want(what string) {
	if s.present() {
		s.fail("must be %s", what)
	} else {
		s.fail("is missing: it must be %s", what)
	}
}

// table checks that s is a table with no keys but these.
func (s setting) table(keys ...string) setting {
	m, ok := s.value.(map[string]any)
	if !ok {
		s.want("a table of " + strings.Join(keys, ", "))
	}
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if !slices.Contains(keys, key) {
			unknown := s.get(key)
			unknown.name = fmt.Sprintf("%.40q", key)
			unknown.fail("is not a setting of %s, which has %s", s.name, strings.Join(keys, ", "))
		}
	}
	return s
}

func (s setting) get(key string) setting {
	m, _ := s.value.(map[string]any)
	return setting{s.reading, childPath(s.path, key), key, m[key]}
}

// list returns the entries of a list. An absent list has none.
func (s setting) list(least, most int) []setting {
	values, ok := s.value.([]any)
	switch {
	case !ok && s.present():
		s.want("a list")
	case len(values) < least || len(values) > most:
		s.want(fmt.Sprintf("a list of %d to %d entries", least, most))
		return nil
	}
	entries := make([]setting, len(values))
	for i, v := range values {
		entries[i] = setting{s.reading, childPath(s.path, strconv.Itoa(i)), s.name, v}
	}
	return entries
}

// text returns a name. Control characters are refused, since names reach terminals.
func (s setting) text() string {
	text, _ := s.value.(string)
	if text == "" || strings.ContainsFunc(text, unicode.IsControl) {
		s.want("text in quotes, on one line and not empty")
	}
	return text
}

// unique returns a name that is not yet in seen, and adds it.
func (s setting) unique(seen map[string]bool) string {
	text := s.text()
	if seen[text] {
		s.fail("%.40q is listed twice", text)
	}
	seen[text] = true
	return text
}

// choice returns the index of the name among those allowed.
func (s setting) choice(allowed ...string) int {
	text, _ := s.value.(string)
	i := slices.Index(allowed, text)
	if i < 0 && text != "" {
		s.fail("is %.40q, but must be one of %q", text, allowed)
	} else if i < 0 {
		s.want(fmt.Sprintf("one of %q", allowed))
	}
	return max(i, 0)
}

func (s setting) flag() bool {
	b, ok := s.value.(bool)
	if !ok && s.present() {
		s.want("true or false")
	}
	return b
}

func (s setting) whole(most int) int {
	const least = 1
	n, ok := s.value.(int64)
	if !ok || n < least || n > int64(most) {
		s.want(fmt.Sprintf("a whole number from %d to %d", least, most))
		return least
	}
	return int(n)
}

// number returns a decimal as written: the shortest spelling of a float64
// gives back any decimal of up to 15 digits.
func (s setting) number() record.Value {
	var spelling string
	switch n := s.value.(type) {
	case int64:
		spelling = strconv.FormatInt(n, 10)
	case float64:
		spelling = strconv.FormatFloat(n, 'e', -1, 64)
	}
	v, err := record.ParseNumber(spelling)
	if err != nil {
		s.want(fmt.Sprintf("a number of at most %d digits, without quotes", record.MaxDigits))
	}
	return v
}

func (s setting) hundredths(least Hundredths) Hundredths {
	const most Hundredths = 100_00
	v := s.number()
	n := Hundredths(v.Mant)
	for exp := v.Exp; exp > -2 && 0 < n && n <= most; exp-- {
		n *= 10
	}
	if v.Exp < -2 || n < least || n > most {
		s.want(fmt.Sprintf("a number from %s to %s, with at most two decimal places", least, most))
	}
	return n
}

// String returns the number as a treaty spells it.
func (h Hundredths) String() string { return record.NumberValue(int64(h), -2).String() }

func (s setting) duration(least time.Duration) time.Duration {
	text, _ := s.value.(string)
	d, err := time.ParseDuration(text)
	if err != nil || d < least || d%time.Millisecond != 0 {
		s.want(fmt.Sprintf(`a time in quotes such as "90s", "10m" or "48h", at least %s`, least))
	}
	return d
}

const unlimited = math.MaxInt32
