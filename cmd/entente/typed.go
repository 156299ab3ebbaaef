package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/alecthomas/kong"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
)

// observationArgs is an observation, as a person types it.
type observationArgs struct {
	Thing     string  `arg:"" help:"Such as bridge/1207."`
	Attribute string  `arg:"" help:"Such as status."`
	Value     *string `arg:"" optional:"" help:"A number, true, false, or else text."`

	Text       bool          `help:"The value is text, exactly as typed, even if it looks like a number."`
	Withdraw   bool          `help:"Take back this source's claim. Give no value."`
	Ago        time.Duration `help:"How long ago the thing was seen, such as 20m. The default is now." xor:"when"`
	Time       string        `help:"When the thing was seen: 14:05 in this machine's zone, or RFC 3339." xor:"when"`
	Until      string        `help:"When the value is expected to end: 18:00 in this machine's zone, RFC 3339, or a duration such as 3h from when the thing was seen. A hazard stands until a report ends it."`
	Witness    string        `help:"Who saw it, if this source passes on the word of several, such as a radio call sign."`
	Confidence *int          `help:"In percent, from 1 to 100."`
	Note       string        `help:"Free text."`
	At         string        `help:"Where the thing is, in degrees: -77.04,38.91 or, in either order, 38.91N,77.04W." placeholder:"LON,LAT"`
	Cites      []string      `help:"An observation's id, or any text, that this report refers to." sep:"none"`
	Bulletin   string        `help:"The outside message that this report retells."`
	HomeOnly   bool          `help:"Never send this report to another network."`
}

func (a *observationArgs) observation() (o client.Observation, err error) {
	o = client.Observation{
		Thing: typedText(a.Thing), Attribute: typedText(a.Attribute), Withdrawn: a.Withdraw, Age: a.Ago.Seconds(),
		Witness: typedText(a.Witness), Note: a.Note, Bulletin: typedText(a.Bulletin), HomeOnly: a.HomeOnly,
	}
	if a.Withdraw != (a.Value == nil) {
		return o, errors.New("give either a value or --withdraw")
	}
	if a.Value != nil {
		o.Value = typedValue(*a.Value, a.Text)
	}
	if a.Confidence != nil {
		o.Confidence = cmp.Or(*a.Confidence, -1) // 0 is out of range, not absent
	}
	if o.ObservedAt, err = typedTime(a.Time, time.Now()); err != nil {
		return o, fmt.Errorf("--time: %w", err)
	}
	if o.Until, err = typedEnd(a.Until, time.Now()); err != nil {
		return o, fmt.Errorf("--until: %w", err)
	}
	if o.Location, err = typedPoint(a.At); err != nil {
		return o, fmt.Errorf("--at: %w", err)
	}
	if len(a.Cites) > 0 {
		o.Cites, _ = json.Marshal(a.Cites) // strings always encode
	}
	if !a.Text {
		err = checkOrder(&o)
	}
	return o, cmp.Or(err, o.Check())
}

// checkOrder catches arguments that are swapped or empty, before they make a fact that nobody reads.
func checkOrder(o *client.Observation) error {
	_, numbered := record.ReadNumber(o.Attribute)
	misplaced := !strings.Contains(o.Thing, "/") && strings.Contains(o.Attribute, "/")
	switch {
	case o.Value == client.Text("") && !o.Withdrawn:
		return errors.New("the value is empty: give one, or --withdraw, or --text if it is meant")
	case misplaced || numbered || record.Fold(o.Value.Text) == "status" || record.Fold(o.Thing) == "status":
		return errors.New("the arguments seem swapped: give THING ATTRIBUTE VALUE, as in bridge/1207 status closed, or --text if they are meant")
	}
	return nil
}

// typedText drops stray spaces, and the quotes that a shell leaves when they are not its own.
func typedText(s string) string {
	s = record.Tidy(s)
	isQuote := func(r rune) bool { return unicode.Is(unicode.Quotation_Mark, r) }
	if runes := []rune(s); len(runes) >= 2 && isQuote(runes[0]) && isQuote(runes[len(runes)-1]) {
		if inner := string(runes[1 : len(runes)-1]); !strings.ContainsFunc(inner, isQuote) {
			return record.Tidy(inner)
		}
	}
	return s
}

// code matches digits that are no quantity, such as a postcode or a telephone number.
var code = regexp.MustCompile(`^(0\d|\+\d{7})`)

func typedValue(s string, text bool) client.Value {
	if text {
		return client.Text(s)
	}
	s = typedText(s)
	word := record.Fold(s)
	if number, ok := record.ReadNumber(word); ok && !code.MatchString(word) {
		return number
	}
	if word == "true" || word == "false" {
		return client.Bool(word == "true")
	}
	return client.Text(s)
}

// typedTime takes a time of day to be the nearest one, which near midnight is yesterday's or tomorrow's.
func typedTime(s string, now time.Time) (time.Time, error) {
	if s = strings.TrimSpace(s); s == "" {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339, s)
	if clock, notClock := time.Parse("15:04", s); notClock == nil {
		at, err = time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, now.Location()), nil
		if at.Sub(now) > 12*time.Hour {
			at = at.AddDate(0, 0, -1)
		} else if tomorrow := at.AddDate(0, 0, 1); tomorrow.Sub(now) <= slowClock {
			at = tomorrow
		}
		if comesTwice(at) {
			return at, fmt.Errorf("%s comes twice as the clocks go back: give its offset, as in %s, or use --ago", s, at.Format(time.RFC3339))
		}
	}
	switch {
	case err != nil:
		return at, fmt.Errorf("%.40q is neither like 14:05 nor like 2027-01-02T14:05:00+01:00", s)
	case at.Sub(now) > time.Minute:
		return at, fmt.Errorf("is still to come by this machine's clock, which reads %s; --ago needs no clock", now.Format(time.RFC3339))
	}
	return at, nil
}

// slowClock is how far a machine's clock may be behind the watch of the person who types.
const slowClock = 2 * time.Hour

// comesTwice reports whether a time of day is in the stretch that is repeated when summer time ends.
func comesTwice(at time.Time) bool {
	_, before := at.Add(-12 * time.Hour).Zone()
	_, after := at.Add(12 * time.Hour).Zone()
	shift, clock := time.Duration(before-after)*time.Second, at.Format(time.TimeOnly)
	return shift > 0 && (at.Add(shift).Format(time.TimeOnly) == clock || at.Add(-shift).Format(time.TimeOnly) == clock)
}

var (
	plainDegrees  = regexp.MustCompile(`^([-+]?[\d.]+),([-+]?[\d.]+)(?:,([-+]?[\d.]+))?$`)
	markedDegrees = regexp.MustCompile(`^([\d.]+)°? ?([nsew])[, ]*([\d.]+)°? ?([nsew])$`)
)

// typedPoint returns a GeoJSON point. Maps show latitude first and GeoJSON longitude, so
// it refuses what looks copied from a map, or lands in polar ice, unless letters settle it.
func typedPoint(s string) (json.RawMessage, error) {
	if s = strings.ReplaceAll(record.Fold(s), "−", "-"); s == "" {
		return nil, nil
	}
	errForm := errors.New("give LON,LAT with no space, as in -77.04,38.91, or say which is which, as in 38.91N,77.04W")
	var texts []string
	m, marked := markedDegrees.FindStringSubmatch(s), true
	if m == nil {
		if m, marked = plainDegrees.FindStringSubmatch(s), false; m == nil {
			return nil, errForm
		}
		texts = slices.DeleteFunc(m[1:], func(text string) bool { return text == "" })
	} else {
		by := map[string]string{}
		for _, part := range [][]string{m[1:3], m[3:5]} {
			by[part[1]] = map[string]string{"w": "-", "s": "-"}[part[1]] + part[0]
		}
		texts = []string{cmp.Or(by["e"], by["w"]), cmp.Or(by["n"], by["s"])}
	}
	position := make([]float64, len(texts))
	for i, text := range texts {
		var err error
		if position[i], err = strconv.ParseFloat(text, 64); err != nil {
			return nil, errForm
		}
	}
	switch lon, lat := position[0], position[1]; {
	case lon == 0 && lat == 0:
		return nil, errors.New("0,0 is what a receiver shows when it has no fix: leave it out")
	case math.Abs(lon) > 180 || math.Abs(lat) > 90 || !marked && (lat < -60 || lat > 84):
		return nil, fmt.Errorf("longitude %v and latitude %v seem swapped: %w", lon, lat, errForm)
	}
	return json.Marshal(map[string]any{"type": "Point", "coordinates": position})
}

var negative = regexp.MustCompile(`^-\.?\d`)

// keepNegatives rewrites arguments so that a negative number is not taken for a flag.
// It is joined to the flag that awaits it, or else goes to the end, behind "--".
func keepNegatives(parser *kong.Kong, args []string) []string {
	parses := func(start []string) bool {
		trace, err := kong.Trace(parser, start)
		return err == nil && trace.Error == nil
	}
	var kept, last []string
	for i, arg := range args {
		if arg == "--" {
			last = append(last, args[i+1:]...)
			break
		}
		switch {
		case !negative.MatchString(arg) || len(kept) == 0 || parses(append(kept, arg)):
			kept = append(kept, arg)
		case parses(kept):
			last = append(last, arg)
		default:
			kept[len(kept)-1] += "=" + arg
		}
	}
	if last == nil {
		return kept
	}
	return slices.Concat(kept, []string{"--"}, last)
}
