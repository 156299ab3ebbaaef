package main

import (
	"fmt"
	"time"
)

// checkTime: readings of one era never contradict each other, and every stamp
// that was ever shown holds the moment at which its report was made.
func (c *checker) checkTime() {
	for _, network := range c.Networks {
		for _, era := range c.timelines[network].eras {
			for _, r := range era {
				least, _ := bounds(era, r.Start)
				_, most := bounds(era, r.End)
				c.expect(trueStamps, !r.Latest.Before(least) && !r.Earliest.After(most) && !r.Earliest.After(r.Latest),
					"%s store %s told the time as %v to %v at %v, but other readings of era %s put it at %v to %v",
					network, r.Store, r.Earliest, r.Latest, r.Start.Real, r.Era, least, most)
			}
		}
	}
	seen := map[string]bool{}
	for _, read := range c.Reads {
		for _, row := range read.Answer.Rows {
			report := c.byName[row.name(row.Seq)]
			key := fmt.Sprint(row.ID, row.Era, row.Earliest, row.Latest)
			if report != nil && !seen[key] {
				seen[key] = true
				c.checkStamp(report, row)
			}
		}
	}
}

func (c *checker) checkStamp(report *Report, row Row) {
	t := c.timelines[report.Network]
	fits := func(least, most time.Time) bool {
		return (row.Earliest == nil || !row.Earliest.After(most)) && (row.Latest == nil || !row.Latest.Before(least))
	}
	c.expect(trueStamps, row.Era != "", "%v is stamped in no era", report.name(report.Seq))
	if era := t.named(row.Era); era != nil {
		least, most := bounds(era, report.Made)
		c.expect(trueStamps, fits(least, most), "%v, made at %v, is stamped %v to %v, but its own era %s then read %v to %v",
			report.name(report.Seq), report.Made.Real, row.Earliest, row.Latest, row.Era, least, most)
	}
	holds := false
	var tried [][2]time.Time
	for _, era := range t.eras {
		if t.life(era).End.Real < report.Made.Real {
			continue
		}
		least, most := bounds(era, report.Made)
		tried = append(tried, [2]time.Time{least, most})
		holds = holds || fits(least, most)
	}
	c.expect(trueStamps, holds, "%v, made at %v, is stamped %v to %v, but the eras then read %v",
		report.name(report.Seq), report.Made.Real, row.Earliest, row.Latest, tried)
}
