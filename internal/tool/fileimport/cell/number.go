// Package cell reads numbers, times and coordinates as people spell them. Where a
// spelling has two meanings it fails, and names the setting that says which.
package cell

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/width"

	"example.org/entente/internal/model/record"
)

// Number reads a decimal number, which may have its thousands grouped. decimal
// is the file's decimal mark, "." or ",", or "" if that is not known.
func Number(s, decimal string) (record.Value, error) {
	if !strings.ContainsAny(s, ".,") {
		if v, err := record.ParseNumber(s); err == nil {
			return v, nil
		}
	}
	plain := plainDigits(s)
	if decimal == "" && twoWays.MatchString(plain) {
		return record.Value{}, fmt.Errorf(`%q could be a fraction or thousands: under [file], set decimal = "." or ","`, s)
	}
	for mark, spelling := range spellings {
		// Unless it reads two ways, a number that fits both spellings has no mark at all.
		m := spelling.FindStringSubmatch(plain)
		if m == nil || decimal != "" && decimal != mark {
			continue
		}
		sign, whole, fraction, exponent := strings.TrimPrefix(m[1], "+"), strings.Map(digitsOnly, m[2]), m[3], m[4]
		// Nobody groups thousands before an exponent, so 1.234e3 reads one way.
		if whole+fraction != "" && (exponent == "" || whole == m[2]) {
			return record.ParseNumber(sign + cmp.Or(strings.TrimLeft(whole, "0"), "0") + "." + fraction + "0" + exponent)
		}
	}
	if decimal != "" {
		return record.Value{}, fmt.Errorf("%.40q is not a number with the decimal mark %q", s, decimal)
	}
	return record.Value{}, fmt.Errorf("%.40q is not a number", s)
}

// Count is Number for a quantity that is never a fraction or below zero. That
// catches a file whose decimal mark is not the one stated.
func Count(s, decimal string) (record.Value, error) {
	if decimal != "" && strings.Contains(s, decimal) && twoWays.MatchString(plainDigits(s)) {
		return record.Value{}, fmt.Errorf("%q looks like thousands, but the mapping gives %q as the decimal mark", s, decimal)
	}
	// A count of 1,200 can only be thousands. One of 1,000 could still be a 1 with three decimals.
	if plain := plainDigits(s); decimal == "" && strings.ContainsAny(plain, ".,") && twoWays.MatchString(plain) && !strings.HasSuffix(plain, "000") {
		s = strings.NewReplacer(",", "", ".", "").Replace(plain)
	}
	v, err := Number(s, decimal)
	if err != nil {
		return v, err
	}
	return v, CheckCount(v)
}

// CheckCount fails unless a number is whole, and zero or more.
func CheckCount(v record.Value) error {
	if v.Exp < 0 || v.Mant < 0 {
		return errors.New(v.String() + " is not a count: it must be whole, and zero or more")
	}
	return nil
}

var (
	twoWays   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	spellings = map[string]*regexp.Regexp{".": spelling(",", `\.`), ",": spelling(".", ",")}
)

// spelling matches a number's sign, whole part, fraction and exponent.
func spelling(group, mark string) *regexp.Regexp {
	return regexp.MustCompile(`^([-+]?)(\d*|[1-9]\d{0,2}(?:[ '’` + group + `]\d{3})+)(?:` + mark + `(\d*))?([eE][-+]?\d+)?$`)
}

// plainDigits returns s with ASCII for full-width digits and the typographic minus.
func plainDigits(s string) string {
	if utf8.RuneCountInString(s) == len(s) {
		return s
	}
	return strings.ReplaceAll(width.Fold.String(s), "−", "-")
}

func digitsOnly(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}
