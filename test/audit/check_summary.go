package main

import (
	"slices"
	"strings"
	"time"
)

// picturePoint returns the time before which a fact claims to reflect a network. The example treaty calls bridges urgent.
func (i Import) picturePoint(thing string) *time.Time {
	if strings.HasPrefix(thing, "bridge/") {
		return i.UrgentAsOf
	}
	return i.PictureAsOf
}

// pictureDuty raises a fact's duty to one network from the import point to the picture's.
func (c *checker) pictureDuty(read *Read, other string, d duty) duty {
	point := read.Answer.Imports[other]
	at := point.picturePoint(read.Thing)
	if read.Kind != fact || at == nil {
		return d
	}
	var when time.Duration
	placed := true
	if point.PictureEra == point.Era || at.Equal(*point.UrgentAsOf) {
		when, placed = c.timelines[other].notBefore(point.PictureEra, *at, read.End)
	} else if era := c.timelines[other].named(point.PictureEra); era != nil {
		// While urgent things are an era ahead, the other point is put in that era's labels, perhaps from before it began.
		_, most := bounds(era, read.End)
		when, placed = lastBefore(era, *at, 0), !at.After(most)
	}
	c.expect(honestPicture, placed, "%v shows the picture of %s as of %v, which its clock had not read", read, other, at)
	c.expect(honestPicture, point.PictureEra != point.Era || !at.Before(*point.AsOf), "%v shows the picture of %s before its import point", read, other)
	if when > d.before {
		return duty{honestPicture, when}
	}
	return d
}

func (a Answer) onSummary() bool {
	for _, point := range a.Imports {
		if point.Summary {
			return true
		}
	}
	return false
}

// mayStandFor reports whether an input from a summary, which has no number, says what a report said.
func (r Row) mayStandFor(report *Report) bool {
	return r.Network == report.Network && r.Source == report.Source && r.Authority == report.Authority && r.Level == report.Level &&
		!report.HomeOnly && r.Value == report.Value && r.Bulletin == report.Bulletin
}

// checkSummarised: an input from a summary is something that another network's source has sent on that fact.
func (c *checker) checkSummarised(read *Read, row Row) {
	c.summarised++
	c.expect(unchanged, row.Network != read.Network && slices.ContainsFunc(c.byThing[read.Thing], func(report *Report) bool {
		return report.Attribute == read.Attribute && sentBy(report, read.End) && row.mayStandFor(report)
	}), "%v has %v from %s by a summary, which it had not sent", read, row.Value, row.Source)
}

// inSummary reports whether a summary may reflect a report: it shows what the source said then or
// since, or the report may have been set aside at home. It has only some tellings and repeats.
func (c *checker) inSummary(read *Read, report *Report) bool {
	if !read.Answer.FromSummary || !read.Answer.Imports[report.Network].Summary {
		return false
	}
	return !report.firstHand() || slices.ContainsFunc(c.byThing[read.Thing], func(later *Report) bool {
		if later.Network != report.Network || later.Attribute != report.Attribute || !sentBy(later, read.End) {
			return false
		}
		gap := later.Made.True - report.Made.True
		return gap+drift(gap) > window || later.Source == report.Source && later.Seq >= report.Seq &&
			slices.ContainsFunc(read.Answer.Rows, func(row Row) bool { return row.FromSummary && row.mayStandFor(later) })
	})
}
