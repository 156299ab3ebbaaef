package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"example.org/entente/client"
)

// typedEnd reads an end. A duration counts from when the thing was seen, and a time of day is its first occurrence from that minute on.
func typedEnd(s string, seen time.Time) (time.Time, error) {
	if s = strings.TrimSpace(s); s == "" {
		return time.Time{}, nil
	}
	if d, err := time.ParseDuration(s); err == nil && d > 0 {
		return seen.Add(d), nil
	}
	if clock, err := time.Parse("15:04", s); err == nil {
		at := time.Date(seen.Year(), seen.Month(), seen.Day(), clock.Hour(), clock.Minute(), 0, 0, seen.Location())
		if at.Before(seen.Truncate(time.Minute)) {
			at = at.AddDate(0, 0, 1)
		}
		return at, nil
	}
	at, err := time.Parse(time.RFC3339, s)
	if err != nil {
		return at, fmt.Errorf("%.40q is not like 18:00, 3h or 2027-01-02T18:00:00+01:00", s)
	}
	return at, nil
}

// placeEnd works out the observation's end again by the network's date, by which it will be read, or by this
// machine's if that is zero. It returns what was typed, unless that names the same moment whenever it is typed.
func (a *observationArgs) placeEnd(o *client.Observation, network *client.Time, own time.Time) (relative string) {
	typed := strings.TrimSpace(a.Until)
	if _, err := time.Parse(time.RFC3339, typed); err == nil {
		return ""
	}
	date := cmp.Or(network.Earliest, own)
	if ahead := own.Sub(date); ahead > 0 {
		// The rule takes the slip off an end. It is put on only as far as this machine agrees, since the stores' clocks may be the wrong ones.
		date = date.Add(min(ahead, time.Duration(network.Slip)*time.Second))
	} else if _, err := time.ParseDuration(typed); err != nil {
		date = own // a time of day is tomorrow's only if both clocks have passed it
	}
	seen := date.Add(-a.Ago)
	if !o.ObservedAt.IsZero() && o.ObservedAt.Before(seen) {
		seen = o.ObservedAt
	}
	o.Until, _ = typedEnd(typed, seen.Local()) // observation has checked it
	return typed
}

// printEnd tells the person which moment an end was taken to mean.
func printEnd(o *client.Observation) {
	if !o.Until.IsZero() {
		fmt.Fprintf(os.Stderr, "expected to end at %s, by the network's time\n", o.Until.Format(time.RFC3339))
	}
}
