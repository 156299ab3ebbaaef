package main

import "slices"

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

// inTime reports whether a wait, less the network's outages, was within the patience.
func (c *checker) inTime(network string, wait Span) bool {
	length := wait.End.Real - wait.Start.Real
	for _, f := range c.Faults {
		if f.Outage && f.Target == network && f.overlaps(wait) {
			length -= min(f.End.Real, wait.End.Real) - max(f.Start.Real, wait.Start.Real)
		}
	}
	return length <= c.Patience
}
