package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/alecthomas/kong"
)

func TestTypedObservations(t *testing.T) {
	for line, want := range map[string]string{
		"g/7|temp|-4.5": `"g/7" "temp" -4.5`,
		"g/7|temp|--home-only|-.5|--note|-3 here": `"g/7" "temp" -0.5 "-3 here"`,
		"--|g/7|temp|-4":                  `"g/7" "temp" -4`,
		" g/7 |depth\u00a0| 80\r":         `"g/7" "depth" 80`,
		"g/7|depth|'80'":                  `"g/7" "depth" 80`,
		"g/7|depth|８０":                    `"g/7" "depth" 80`,
		"g/7|depth|80|--text":             `"g/7" "depth" "80"`,
		"s/1|postcode|02134":              `"s/1" "postcode" "02134"`,
		"s/1|pets|TRUE":                   `"s/1" "pets" true`,
		"b/1|status|“closed”":             `"b/1" "status" "closed"`,
		"b/1|a|1|--at|-77.04,38.91":       "[-77.04,38.91]",
		"b/1|a|1|--at|38.91° N, 77.04° W": "[-77.04,38.91]",
		"b/1|a|1|--at|77.85S,166.67E":     "[166.67,-77.85]",
		"b/1|a|1|--at|38.91,-77.04":       "seem swapped",
		"b/1|a|1|--at|37.04,136.96":       "seem swapped",
		"b/1|a|1|--at|59.91, 10.75":       "say which is which",
		"b/1|a|1|--at|10,75,59,91":        "say which is which",
		"b/1|a|1|--at|10N,20S":            "say which is which",
		"b/1|a|1|--at|0,0":                "no fix",
		"b/1|closed|status":               "seem swapped",
		"status|b/1|closed":               "seem swapped",
		"g/7|80|depth":                    "seem swapped",
		"b/1|status| ":                    "is empty",
		"b/1|a|1|--ago|20m":               "1200 s ago",
		"b/1|a|1|--ago|-20m":              "age_seconds",
		"b/1|a|1|--time|noon":             "neither like",
	} {
		var a observationArgs
		parser := kong.Must(&a)
		args := strings.Split(line, "|")
		if _, err := parser.Parse(keepNegatives(parser, args)); err != nil {
			t.Errorf("%q: %v", args, err)
			continue
		}
		o, err := a.observation()
		value, _ := o.Value.MarshalJSON()
		got := fmt.Sprintf("%q %q %s %q %s %v s ago", o.Thing, o.Attribute, value, o.Note, o.Location, o.Age)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", args, got, want)
		}
	}
}

func TestATimeOfDayIsTheNearestOne(t *testing.T) {
	now := time.Date(2027, 1, 2, 0, 10, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]time.Duration{"00:05": 5 * time.Minute, "23:50": 20 * time.Minute, "2027-01-01T22:10:00Z": time.Hour} {
		if at, err := typedTime(text, now); err != nil || now.Sub(at) != want {
			t.Errorf("%s is %v, %v", text, at, err)
		}
	}
	if _, err := typedTime("00:30", now); err == nil {
		t.Error("a time to come was accepted")
	}
	if at, err := typedTime("00:02", now.Add(-13*time.Minute)); err == nil {
		t.Errorf("at 23:57, 00:02 is %v", at)
	}
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	for text, twice := range map[string]bool{"01:59": false, "02:00": true, "02:59": true, "03:00": false} {
		if at, err := typedTime(text, time.Date(2027, 10, 31, 6, 0, 0, 0, oslo)); (err != nil) != twice {
			t.Errorf("as summer time ends, %s is %v, %v", text, at, err)
		}
	}
}
