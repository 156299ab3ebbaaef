package cell

import (
	"testing"
	"time"
)

func TestNumbersAreReadOneWayOrNotAtAll(t *testing.T) {
	// What each spelling gives with no decimal mark stated, with ".", and with ",".
	for s, want := range map[string][3]string{
		"007":       {"7", "7", "7"},
		"+1e3":      {"1000", "1000", "1000"},
		"−１２":       {"-12", "-12", "-12"},
		"1 234":     {"1234", "1234", "1234"},
		"1,234":     {"", "1234", "1.234"},
		"1.234":     {"", "1.234", "1234"},
		"0.125":     {"0.125", "0.125", ""},
		"12,5":      {"12.5", "", "12.5"},
		".5":        {"0.5", "0.5", ""},
		"1,234.5":   {"1234.5", "1234.5", ""},
		"1.234.567": {"1234567", "", "1234567"},
		"1'234.50":  {"1234.5", "1234.5", ""},
		"1.234e3":   {"1234", "1234", ""},
		"1,23,4":    {},
		"12 34":     {},
		"(12)":      {},
		"12%":       {},
		"NaN":       {},
		"-":         {},
		".":         {},
	} {
		for i, decimal := range []string{"", ".", ","} {
			if v, err := Number(s, decimal); (err != nil) != (want[i] == "") || err == nil && v.String() != want[i] {
				t.Errorf("%q with mark %q: got %v, %v, want %q", s, decimal, v, err, want[i])
			}
		}
	}
	if v, err := Count("1.000", "."); err == nil {
		t.Errorf("a count of 1.000 was read as %v", v)
	}
}

func TestUnixTimesMustBeInTheirStatedUnit(t *testing.T) {
	for _, c := range []struct {
		dates, s string
		ok       bool
	}{
		{UnixSeconds, "1777593600", true}, {UnixMilliseconds, "1777593600000", true},
		{UnixSeconds, "1777593600000", false}, {UnixMilliseconds, "1777593600", false}, {UnixSeconds, "0", false},
	} {
		got, _, err := Calendar{time.UTC, c.dates}.Time(c.s)
		if (err == nil) != c.ok || c.ok && got.Unix() != 1777593600 {
			t.Errorf("%s in %s: got %v, %v", c.s, c.dates, got, err)
		}
	}
}

func TestACountNeedsNoDecimalMarkUnlessItReadsTwoWays(t *testing.T) {
	for text, want := range map[string]string{"1,200": "1200", "1.200": "1200", "245,826": "245826", "1,000,000": "1000000", "12.000": "", "1,000": "", "-1,200": ""} {
		if v, err := Count(text, ""); (err != nil) != (want == "") || err == nil && v.String() != want {
			t.Errorf("%s: got %v, %v; want %q", text, v, err, want)
		}
	}
}
