package main

import (
	"math"
	"slices"
	"time"
)

// checkIDs: a report has one id wherever it is sent, and no other has the same.
func (c *checker) checkIDs() {
	owners := map[string]*Report{}
	for _, report := range c.sends {
		first := ""
		for _, try := range report.Tries {
			if try.ID == "" {
				continue
			}
			if first == "" {
				first = try.ID
				c.expect(once, owners[first] == nil, "%v shares the id %s with another report", report.name(report.Seq), first)
				owners[first] = report.Report
			}
			c.expect(once, try.ID == first, "%v was saved as %s and as %s", report.name(report.Seq), first, try.ID)
		}
	}
}

// A duty says that a read must reflect what one network saved before a real time.
type duty struct {
	promise promise
	before  time.Duration
}

func (c *checker) duties(read *Read) map[string]duty {
	duties := map[string]duty{read.Network: {freshReads, read.Start.Real}}
	if read.Answer.Stale {
		delete(duties, read.Network)
	}
	if read.Final {
		duties[read.Network] = duty{neverLost, math.MaxInt64}
	}
	for _, other := range c.Networks {
		if other == read.Network {
			continue
		}
		point, shown := read.Answer.Imports[other]
		c.expect(honestAsOf, shown, "%v shows no import point for %s", read, other)
		if point.AsOf != nil {
			when, placed := c.timelines[other].notBefore(point.Era, *point.AsOf, read.End)
			c.expect(honestAsOf, placed, "%v shows %s as of %v, which its clock had not read", read, other, point.AsOf)
			c.expect(honestAsOf, point.Era != "", "%v names no era for %s", read, other)
			duties[other] = duty{honestAsOf, when}
		}
		if d := c.pictureDuty(read, other, duties[other]); d != (duty{}) {
			duties[other] = d
		}
		if read.Final {
			duties[other] = duty{arrives, math.MaxInt64}
		}
	}
	return duties
}

// owed reports whether a read must reflect a report.
func owed(read *Read, d duty, report *Report) bool {
	at, saved := report.saved()
	return saved && at.Real < d.before && (!report.HomeOnly || report.Network == read.Network)
}

// checkHoldings: each answer has all that it must, and nothing that it may not.
func (c *checker) checkHoldings() {
	censuses, newest := c.censuses(), map[[2]string]time.Duration{}
	for _, read := range c.Reads {
		duties := c.duties(read)
		switch read.Kind {
		case status:
			c.checkCounts(read, duties, censuses)
			c.checkLag(read, duties, newest)
		case history, fact:
			c.checkRows(read)
			c.checkComplete(read, duties)
			if read.Thing == "" {
				c.checkTallies(read, duties)
			}
		}
	}
}

// A census is when each of a network's shareable observations was first sent, and first saved, in order.
type census struct{ sent, saved []time.Duration }

func (c *checker) censuses() map[string]census {
	all := map[string]census{}
	for _, s := range c.sends {
		if s.HomeOnly || len(s.Tries) == 0 {
			continue
		}
		n := all[s.Network]
		n.sent = append(n.sent, slices.Repeat([]time.Duration{s.Tries[0].Start.Real}, s.count)...)
		if at, saved := s.saved(); saved {
			n.saved = append(n.saved, slices.Repeat([]time.Duration{at.Real}, s.count)...)
		}
		all[s.Network] = n
	}
	for _, n := range all {
		slices.Sort(n.sent)
		slices.Sort(n.saved)
	}
	return all
}

func (c *checker) checkCounts(read *Read, duties map[string]duty, censuses map[string]census) {
	for _, origin := range c.Networks {
		least, _ := slices.BinarySearch(censuses[origin].saved, duties[origin].before)
		most, _ := slices.BinarySearch(censuses[origin].sent, read.End.Real+1)
		n := read.Answer.Counts[origin]
		if d, bound := duties[origin]; bound {
			c.expect(d.promise, n >= least, "%v counts %d of %s (as of %v), but %d were saved before %v",
				read, n, origin, read.Answer.Imports[origin].AsOf, least, d.before)
		}
		if c.Alone {
			c.expect(once, n <= most, "%v counts %d of %s, but only %d shareable ones were sent", read, n, origin, most)
		}
	}
}

func sentBy(report *Report, when Moment) bool {
	return len(report.Tries) > 0 && report.Tries[0].Start.Real <= when.Real
}

func (c *checker) checkRows(read *Read) {
	if read.Kind == fact {
		c.checkMark(read)
	}
	seen := map[Name]bool{}
	for _, row := range read.Answer.Rows {
		if row.FromSummary {
			c.checkSummarised(read, row)
			continue
		}
		name := row.name(row.Seq)
		report := c.byName[name]
		if report == nil || !sentBy(report, read.End) {
			c.expect(unchanged, false, "%v has %v, which nobody had sent", read, name)
			continue
		}
		c.expect(once, !seen[name], "%v has %v twice", read, name)
		seen[name] = true
		if report.HomeOnly {
			c.expect(staysHome, report.Network == read.Network, "%v has %v", read, name)
		}
		want, got := report.Content, row.Content
		if read.Kind == fact { // an input leaves these out
			got.Thing, got.Attribute, got.Note, got.Location = read.Thing, read.Attribute, want.Note, want.Location
		}
		same := row.Teller == report.Teller && text(got) == text(want) && (read.Thing == "" || read.Thing == want.Thing)
		c.expect(unchanged, same, "%v has %+v %+v, which was sent as %+v %+v", read, row.Teller, got, report.Teller, want)
		for _, try := range report.Tries {
			if try.ID != "" && !row.bulk() {
				c.expect(unchanged, try.ID == row.ID, "%v gives %v the id %s, not %s", read, name, row.ID, try.ID)
				break
			}
		}
	}
}

// checkComplete looks for each report that is owed. In a verdict, a later
// report of the same source and lineage may stand for it, and any telling of a
// bulletin for any other.
func (c *checker) checkComplete(read *Read, duties map[string]duty) {
	type voice struct {
		teller   Teller
		repeat   bool
		bulletin string
	}
	held, newest := map[Name]bool{}, map[voice]int{}
	for _, row := range read.Answer.Rows {
		held[row.name(row.Seq)] = true
		v := voice{row.Teller, row.Repeats != nil, row.Bulletin}
		newest[v] = max(newest[v], row.Seq)
	}
	reports := c.byThing[read.Thing]
	if read.Thing == "" {
		reports = c.Reports
	}
	for _, report := range reports {
		d := duties[report.Network]
		if !owed(read, d, report) || read.Kind == fact && report.Attribute != read.Attribute {
			continue
		}
		found := held[report.name(report.Seq)]
		if read.Kind == fact {
			seq := newest[voice{report.Teller, report.Repeats != nil, report.Bulletin}]
			found = seq >= report.Seq || seq > 0 && report.Bulletin != "" || c.inSummary(read, report)
		}
		at, _ := report.saved()
		c.expect(d.promise, found, "%v lacks %v, saved at %v (it owes all before %v; as of %v)",
			read, report.name(report.Seq), at.Real, d.before, read.Answer.Imports[report.Network].AsOf)
	}
}
