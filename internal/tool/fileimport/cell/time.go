package cell

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // a mapping means the same on a machine with no zone files
)

// The ways of writing dates that cannot be told from the text.
const (
	DayFirst         = "day-first"
	MonthFirst       = "month-first"
	UnixSeconds      = "unix-seconds"
	UnixMilliseconds = "unix-milliseconds"
)

// A Calendar is how one file writes times.
type Calendar struct {
	Zone  *time.Location // of times that give no offset
	Dates string         // one of the ways above, or ""
}

// Time reads a date, and a time of day if there is one. A date alone is its noon.
func (c Calendar) Time(s string) (t time.Time, dateOnly bool, err error) {
	// The usual spellings come first, since the general way is five times as slow.
	if n := len(s); (n == len("2006-01-02 15:04") || n == len(time.DateTime)) && s[4] == '-' {
		if wall, err := time.Parse(time.DateTime[:n], s); err == nil {
			t, err := c.Local(wall)
			return t, false, err
		}
	} else if t, err := time.Parse(time.RFC3339, s); err == nil {
		return t.UTC(), false, nil
	}
	if n, err := strconv.ParseFloat(s, 64); err == nil {
		t, err := c.unix(s, n)
		return t, false, err
	}
	date, clock, offset := strings.ToUpper(plainDigits(s)), "", ""
	if m := dateAndClock.FindStringSubmatch(date); m != nil {
		date, clock, offset = m[1], strings.ReplaceAll(m[2], " ", ""), m[3]
	}
	day, err := c.date(strings.Join(strings.FieldsFunc(date, isDateMark), " "), s)
	if err != nil {
		return t, false, err
	}
	if clock == "" {
		t, err = c.Local(day.Add(12 * time.Hour))
		return t, true, err
	}
	reading, ok := parseAny(clock, "15:04:05", "15:04", "3:04:05PM", "3:04PM")
	if !ok {
		return t, false, fmt.Errorf("%.40q has no such time of day", s)
	}
	wall := day.Add(reading.Sub(midnight))
	if offset == "" {
		t, err = c.Local(wall)
		return t, false, err
	}
	if offset == "UTC" || offset == "GMT" {
		return wall, false, nil
	}
	shifted, ok := parseAny(offset, "Z07:00", "Z0700", "Z07")
	if !ok {
		return t, false, fmt.Errorf("%.40q ends in %q, which is not an offset such as +13:00, Z or UTC", s, offset)
	}
	return wall.Add(shifted.Sub(midnight)), false, nil
}

var (
	dateAndClock = regexp.MustCompile(`^(.+?)[T ,]+(\d{1,2}:\d\d(?::\d\d(?:[.,]\d+)?)?(?: ?[AP]M)?) ?(\S*)$`)
	// midnight starts the day on which time.Parse puts a clock reading.
	midnight = time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC)
)

func isDateMark(r rune) bool { return strings.ContainsRune(" -/.,年月日", r) }

func parseAny(s string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if t, err := time.Parse(layout, s); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

func (c Calendar) date(words, original string) (time.Time, error) {
	if t, ok := parseAny(words, "2006 1 2", "2 Jan 2006", "Jan 2 2006", "2 January 2006", "January 2 2006", "Mon 2 Jan 2006"); ok {
		return t, nil
	}
	dayFirst, asDayFirst := parseAny(words, "2 1 2006")
	monthFirst, asMonthFirst := parseAny(words, "1 2 2006")
	switch {
	case c.Dates == DayFirst && asDayFirst:
		return dayFirst, nil
	case c.Dates == MonthFirst && asMonthFirst:
		return monthFirst, nil
	case !asDayFirst && !asMonthFirst:
		return time.Time{}, fmt.Errorf("%.40q is not a date with a four-digit year, such as 2027-01-31 14:30", original)
	case c.Dates == DayFirst || c.Dates == MonthFirst:
		return time.Time{}, fmt.Errorf("%.40q is not %s, as the mapping says that dates are", original, c.Dates)
	}
	// Even 31/01 is refused, or a mapping would work until the first of next month.
	return time.Time{}, fmt.Errorf("%.40q does not start with the year: under [time], set dates = %q or %q", original, DayFirst, MonthFirst)
}

func (c Calendar) unix(s string, n float64) (time.Time, error) {
	switch c.Dates {
	case UnixSeconds:
		n *= 1000
	case UnixMilliseconds:
	default:
		return time.Time{}, fmt.Errorf("%.40q is a number, not a date: format it as a date, or under [time] set dates = %q or %q", s, UnixSeconds, UnixMilliseconds)
	}
	// The wrong unit, a spreadsheet's serial number and 0 for "none" all fall outside.
	const from1980, to2200 = 315532800e3, 7258118400e3
	if !(from1980 <= n && n < to2200) {
		return time.Time{}, fmt.Errorf("%.40q in %s is not between 1980 and 2200", s, c.Dates)
	}
	return time.UnixMilli(int64(n)).UTC(), nil
}

// Local returns the one instant at which the zone's clocks read wall, which is
// labelled UTC. When the clocks change, a reading may have none, or two.
func (c Calendar) Local(wall time.Time) (time.Time, error) {
	const day = 24 * time.Hour
	var found time.Time
	for _, near := range [...]time.Duration{-day, day} {
		_, offset := wall.Add(near).In(c.Zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := t.In(c.Zone).Zone(); actual != offset {
			continue
		}
		if !found.IsZero() && !found.Equal(t) {
			return t, fmt.Errorf("%s came twice in %s, when the clocks went back: add its offset", wall.Format(time.DateTime), c.Zone)
		}
		found = t
	}
	if found.IsZero() {
		return found, fmt.Errorf("%s never came in %s, because the clocks went forward", wall.Format(time.DateTime), c.Zone)
	}
	return found, nil
}
