package main

import "slices"

// whole is an upload as one report, for the checks that look only at its tries.
func (u *Upload) whole() *Report {
	return &Report{Teller: u.Teller, Content: Content{Seq: u.First}, Made: u.Made, Tries: u.Tries}
}

// sample returns an upload's reports on the things that are read one by one.
func (u *Upload) sample(tag string) []*Report {
	var reports []*Report
	for seq := u.First; seq < u.First+u.Count; seq++ {
		if seq%bulkThings < sampled {
			reports = append(reports, &Report{Teller: u.Teller, Content: bulkContent(tag, u.Teller, seq), Made: u.Made, Tries: u.Tries})
		}
	}
	return reports
}

// checkTallies: an export has each upload that it owes, once and unchanged, and no other bulk row.
func (c *checker) checkTallies(read *Read, duties map[string]duty) {
	ends := map[string]int{}
	for _, u := range c.Uploads {
		ends[u.key()] = max(ends[u.key()], u.First+u.Count)
		var times []byte
		if t := read.Answer.Tallies[u.key()]; t != nil {
			times = t.Times[min(u.First, len(t.Times)):min(u.First+u.Count, len(t.Times))]
		}
		if d := duties[u.Network]; owed(read, d, u.whole()) {
			c.expect(d.promise, len(times) == u.Count && !slices.Contains(times, 0), "%v lacks some of the %d from %v", read, u.Count, u.name(u.First))
		}
		c.expect(once, len(times) == 0 || slices.Max(times) < 2, "%v has twice some of the %d from %v", read, u.Count, u.name(u.First))
	}
	for source, t := range read.Answer.Tallies {
		c.expect(unchanged, t.Altered == 0 && len(t.Times) <= ends[source], "%v has rows that %s never sent", read, source)
	}
}
