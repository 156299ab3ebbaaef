// Package tomlfile reads TOML files that people edit, so that every mistake in
// one is reported with its line.
package tomlfile

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.org/entente/internal/model/record"
)

// An Error is a mistake in a file's text.
type Error struct {
	File    string // the kind of file, such as "treaty"
	Line    int    // from 1
	Problem string
	Missing []string // every other setting that is required and absent, with what it must be
}

func (e *Error) Error() string { return fmt.Sprintf("%s line %d: %s", e.File, e.Line, e.Problem) }

// A reading is one pass over a file. It keeps the first mistake it meets.
type reading struct {
	file   string
	places places
	err    *Error

	missing []string
	wanted  []string // the paths of all that is missing
}

// A Setting is one decoded value, and where it stands. Its methods return a
// zero value after noting a mistake, so that callers need not check each one.
type Setting struct {
	*reading
	path  string
	name  string
	Value any // nil if the setting is absent
}

// Present reports whether the file has the setting.
func (s Setting) Present() bool { return s.Value != nil }

// Fail notes a mistake, as a sentence that starts with the setting's name.
func (s Setting) Fail(format string, args ...any) {
	if s.err == nil {
		s.err = &Error{File: s.file, Line: s.places.line(s.path), Problem: s.name + " " + fmt.Sprintf(format, args...)}
	}
}

// Want notes that the setting is missing, or is not what it must be.
func (s Setting) Want(what string) {
	if s.Present() {
		s.Fail("must be %s", what)
		return
	}
	if s.err != nil && !slices.Contains(s.wanted, s.path) {
		s.missing = append(s.missing, fmt.Sprintf("line %d: %s is missing: it must be %s", s.places.line(s.path), s.name, what))
	}
	s.wanted = append(s.wanted, s.path)
	s.Fail("is missing: it must be %s", what)
}

// Table checks that s is a table with no keys but these.
func (s Setting) Table(keys ...string) Setting {
	m, ok := s.Value.(map[string]any)
	if !ok {
		s.Want("a table of " + strings.Join(keys, ", "))
	}
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if !slices.Contains(keys, key) {
			unknown := s.Get(key)
			unknown.name = fmt.Sprintf("%.40q", key)
			unknown.Fail("is not a setting of %s, which has %s", s.name, strings.Join(keys, ", "))
		}
	}
	return s
}

// Get returns a setting of a table, which may be absent.
func (s Setting) Get(key string) Setting {
	m, _ := s.Value.(map[string]any)
	return Setting{s.reading, childPath(s.path, key), key, m[key]}
}

// List returns the entries of a list. An absent list has none.
func (s Setting) List(least, most int) []Setting {
	values, ok := s.Value.([]any)
	switch {
	case !ok && s.Present():
		s.Want("a list")
	case len(values) < least || len(values) > most:
		s.Want(fmt.Sprintf("a list of %d to %d entries", least, most))
		return nil
	}
	entries := make([]Setting, len(values))
	for i, v := range values {
		entries[i] = Setting{s.reading, childPath(s.path, strconv.Itoa(i)), s.name, v}
	}
	return entries
}

// Text returns a name. Control characters are refused, since names reach terminals.
func (s Setting) Text() string {
	text, _ := s.Value.(string)
	if text == "" || strings.ContainsFunc(text, unicode.IsControl) {
		s.Want("text in quotes, on one line and not empty")
	}
	return text
}

// Unique returns a name that is not yet in seen, and adds it.
func (s Setting) Unique(seen map[string]bool) string {
	text := s.Text()
	if seen[text] {
		s.Fail("%.40q is listed twice", text)
	}
	seen[text] = true
	return text
}

// Choice returns the index of the name among those allowed.
func (s Setting) Choice(allowed ...string) int {
	text, _ := s.Value.(string)
	i := slices.Index(allowed, text)
	if i < 0 && text != "" {
		s.Fail("is %.40q, but must be one of %q", text, allowed)
	} else if i < 0 {
		s.Want(fmt.Sprintf("one of %q", allowed))
	}
	return max(i, 0)
}

// Flag returns a boolean, which is false if absent.
func (s Setting) Flag() bool {
	b, ok := s.Value.(bool)
	if !ok && s.Present() {
		s.Want("true or false")
	}
	return b
}

// Whole returns a whole number from 1 to most.
func (s Setting) Whole(most int) int {
	const least = 1
	n, ok := s.Value.(int64)
	if !ok || n < least || n > int64(most) {
		s.Want(fmt.Sprintf("a whole number from %d to %d", least, most))
		return least
	}
	return int(n)
}

// Number returns a decimal as written: the shortest spelling of a float64
// gives back any decimal of up to 15 digits.
func (s Setting) Number() record.Value {
	var spelling string
	switch n := s.Value.(type) {
	case int64:
		spelling = strconv.FormatInt(n, 10)
	case float64:
		spelling = strconv.FormatFloat(n, 'e', -1, 64)
	}
	v, err := record.ParseNumber(spelling)
	if err != nil {
		s.Want(fmt.Sprintf("a number of at most %d digits, without quotes", record.MaxDigits))
	}
	return v
}

// Duration returns a length of time, in whole milliseconds.
func (s Setting) Duration(least time.Duration) time.Duration {
	text, _ := s.Value.(string)
	d, err := time.ParseDuration(text)
	if err != nil || d < least || d%time.Millisecond != 0 {
		s.Want(fmt.Sprintf(`a time in quotes such as "90s", "10m" or "48h", at least %s`, least))
	}
	return d
}

// Unlimited is the bound of a list or number that has none.
const Unlimited = math.MaxInt32
