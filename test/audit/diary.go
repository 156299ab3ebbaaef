package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// addDiary adds the faults that somebody else injected. Each line of the file is
// "FROM UNTIL KIND TARGET", in Unix seconds. If TARGET is a network, it had no
// majority; otherwise every network must have written and read in that time.
func (r *Record) addDiary(path string) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	moment := func(unix float64) Moment {
		d := time.UnixMilli(int64(unix * 1000)).Sub(r.Began)
		return Moment{d, d}
	}
	for line := range strings.Lines(string(b)) {
		var f Fault
		var from, until float64
		if _, err := fmt.Sscan(line, &from, &until, &f.Kind, &f.Target); err != nil {
			return fmt.Errorf("%s: %q is not FROM UNTIL KIND TARGET: %w", path, line, err)
		}
		if f.Span = (Span{moment(from), moment(until)}); from > until || !r.Load.holds(f.Span) {
			return fmt.Errorf("%s: %q is not within the load", path, line)
		}
		f.Outage = slices.Contains(r.Networks, f.Target)
		f.Held = !f.Outage
		r.Faults = append(r.Faults, f)
	}
	return nil
}
