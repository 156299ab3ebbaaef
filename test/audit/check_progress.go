package main

import (
	"cmp"
	"slices"
	"time"
)

// checkProgress: service goes on under each fault that leaves a majority, no
// write waits past the patience, and the networks come to rest.
func (c *checker) checkProgress() {
	for _, network := range c.Networks {
		var writes, reads []Span
		for _, report := range c.sends {
			if report.Network != network || len(report.Tries) == 0 {
				continue
			}
			for _, try := range report.Tries {
				c.expect(goesOn, !try.Refused, "%v was refused: %s", report.name(report.Seq), try.Error)
				if try.ID != "" {
					writes = append(writes, try.Span)
				}
			}
			at, saved := report.saved()
			c.expect(goesOn, saved && c.inTime(network, Span{report.Tries[0].Start, at}),
				"%v, first sent at %v, was saved late or never, after %d tries", report.name(report.Seq), report.Tries[0].Start.Real, len(report.Tries))
		}
		last, atRest := c.Load.Start, false
		for _, read := range c.Reads {
			if read.Network != network || read.Kind != status {
				continue
			}
			reads = append(reads, read.Span)
			atRest = atRest || read.Final
			if last.Real < c.Load.End.Real {
				c.expect(goesOn, c.inTime(network, Span{last, read.End}), "%s answered no status from %v to %v", network, last.Real, read.End.Real)
			}
			last = read.End
		}
		c.expect(converges, atRest, "%s was never read at rest", network)
		for _, f := range c.Faults {
			if !f.Held || slices.ContainsFunc(c.Faults, func(o Fault) bool { return o.Outage && o.Target == network && o.overlaps(f.Span) }) {
				continue
			}
			c.expect(goesOn, slices.ContainsFunc(writes, f.holds), "%s saved nothing during %s of %s, %v to %v", network, f.Kind, f.Target, f.Start.Real, f.End.Real)
			c.expect(goesOn, slices.ContainsFunc(reads, f.holds), "%s answered no status during %s of %s, %v to %v", network, f.Kind, f.Target, f.Start.Real, f.End.Real)
		}
	}
	for _, trouble := range c.Troubles {
		c.expect(converges, false, "%s", trouble)
	}
}

// linkFaults are the kinds of fault under which nothing need cross.
var linkFaults = []string{"cut", "silence", "flap", "kill-gateways", "pause-gateway"}

// checkLag: while links are healthy and networks have their majorities, a network's
// newest import point is never older than the patience. Newest is by network and origin.
func (c *checker) checkLag(read *Read, duties map[string]duty, newest map[[2]string]time.Duration) {
	for _, origin := range c.Networks {
		if origin == read.Network || read.Final {
			continue
		}
		pair := [2]string{read.Network, origin}
		newest[pair] = max(newest[pair], duties[origin].before, c.Load.Start.Real)
		lag := c.unexcused(newest[pair], read.Start.Real, func(f Fault) bool { return f.Outage || slices.Contains(linkFaults, f.Kind) })
		c.expect(arrives, lag <= c.Patience, "%v: the import point of %s has stood at %v for %v of healthy links", read, origin, newest[pair], lag)
	}
}

// inTime reports whether a wait, less the network's outages, was within the patience.
func (c *checker) inTime(network string, wait Span) bool {
	return c.unexcused(wait.Start.Real, wait.End.Real, func(f Fault) bool { return f.Outage && f.Target == network }) <= c.Patience
}

// unexcused returns how much of a stretch lay under no fault that excuses it.
func (c *checker) unexcused(from, to time.Duration, excuses func(Fault) bool) time.Duration {
	var spans []Span
	for _, f := range c.Faults {
		if f.End.Real > from && f.Start.Real < to && excuses(f) {
			spans = append(spans, f.Span)
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Start.Real, b.Start.Real) })
	var length time.Duration
	for _, s := range spans {
		length, from = length+max(0, s.Start.Real-from), max(from, s.End.Real)
	}
	return length + max(0, to-from)
}
