package fileimport

import (
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A place is where a list that has been loaded stands beside the one in hand.
type place int

const (
	earlier   place = iota
	same            // this list, or one that it corrects: its loader's own, of the same time
	unordered       // nothing shows which is the newer
	later
)

// A line is what the feed's other lists mean for the one in hand.
type line struct {
	late      bool // a newer snapshot spoke for every thing; a poll is only behind it, since nobody would see its warnings dropped
	behind    bool // a newer list may have confirmed any value, and left no report of that
	unordered bool // and so may one that is not known to be older
	traced    bool // the feed already shows that a list of this time has been loaded
}

func (l line) inDoubt() bool { return l.behind || l.unordered }

func (l line) join(m line) line {
	return line{l.late || m.late, l.behind || m.behind, l.unordered || m.unordered, l.traced || m.traced}
}

// atOnce is how soon after a list of now the next may leave no trace of its own.
const atOnce = 10 * time.Second

// slowest is how far the clocks of one site may all be behind another's.
const slowest = 2 * time.Hour

// lineOf returns what one list means. The network's timeline has reached present.
func (c *comparison) lineOf(theirs answer.List, present time.Time) line {
	p, mine := c.placeOf(theirs, c.list, present), c.list
	asNew := theirs.Now == mine.Now && theirs.Day == mine.Day && (theirs.At.Equal(mine.At) || mine.Now && theirs.File == mine.File && mine.At.Sub(theirs.At).Abs() < atOnce)
	whole := theirs.Whole && (theirs.Scope == "" || theirs.Scope == c.scope.Digest) // another mapping may speak of other facts
	return line{
		late:   p == later && whole && c.mapping.Snapshot && !c.isPolled() && (c.mapping.HomeOnly || !theirs.HomeOnly),
		behind: p == later, unordered: p == unordered,
		traced: (asNew || p == later) && (whole || !c.isWhole()),
	}
}

// placeOf orders two lists by their own times. A body's stated times are its own
// numbering, so they are compared as they are. A time of loading is an interval, and so is a date alone.
func (c *comparison) placeOf(theirs, mine answer.List, present time.Time) place {
	from, to := interval(theirs)
	switch accuracy, early := c.mapping.Accuracy, from.Sub(c.options.Clock.latest()); {
	case theirs.At.IsZero():
		return earlier
	case theirs.Now == mine.Now && theirs.Day == mine.Day && theirs.At.Equal(mine.At):
		if theirs.Mine || theirs.File == mine.File {
			return same
		}
		return unordered
	case mine.Now:
		return c.placeBesideNow(theirs, present)
	case early > accuracy && !theirs.Mine && early <= slowest: // the clocks here may be the wrong ones
		return unordered
	case early > accuracy: // no file is true yet at that time
		return earlier
	case !theirs.Now && theirs.Day != mine.Day && c.mapping.SameDay(theirs.At, mine.At):
		return unordered
	case !theirs.Now && from.After(mine.At), mine.At.Add(accuracy).Before(from):
		return later
	case !theirs.Now, mine.At.Add(-accuracy).After(to):
		return earlier
	}
	return unordered
}

// placeBesideNow takes a list for the older, unless its time is one that has passed since the file in hand was read.
// Its place is fixed when it is first seen: a time that was still to come then is that of a wrong clock.
func (c *comparison) placeBesideNow(theirs answer.List, present time.Time) place {
	since := func(t time.Time) bool { return t.After(c.read.Latest) && !t.After(present) }
	p := earlier
	if since(theirs.At) || !theirs.Now && since(theirs.At.Add(c.options.Clock.ahead)) {
		p = unordered
	} else if t := theirs.At.Add(c.age()); t.After(c.read.Earliest) && c.age() > 0 && !theirs.At.After(present) && theirs.File != c.Digest {
		p = later // than the cache's copy
	}
	first, _ := c.places.LoadOrStore([2]any{theirs.At.UnixNano(), theirs.File}, p)
	return first.(place)
}

// interval returns when a list was true, if either of the clocks that dated it was right.
func interval(l answer.List) (from, to time.Time) {
	return l.At.Add(-max(0, l.Ahead)), l.At.Add(-min(0, l.Ahead))
}

// listOf returns a claim's list. If it cites none, as in a summary or from an earlier release, its times must do.
func (c *comparison) listOf(claim *answer.Listing) answer.List {
	l := claim.List
	edition, _ := record.EditionOf(claim.Bulletin)
	switch {
	case c.list.At.IsZero() && !claim.ObservedAt.IsZero(): // each row is a list to itself
		l.At, l.Now, l.Ahead = claim.ObservedAt, false, 0
	case !l.At.IsZero():
		return l
	case edition.OfFeed():
		l.At = time.UnixMicro(edition.Stated)
		if noon := c.mapping.Noon(l.At); c.mapping.MayBeDate(noon) && l.At.Equal(c.editionTime(answer.List{At: noon, Day: true})) {
			l.At = noon
		}
	case claim.ObservedAt.IsZero():
		l.At, l.Now, l.Ahead = claim.Earliest, true, c.options.Clock.ahead
	case c.mapping.TimesRows(): // a row's time may lie a little after its list's
		l.At, l.Now = claim.ObservedAt.Add(-c.mapping.Accuracy), true
	default:
		l.At = claim.ObservedAt
	}
	l.Day = !l.Now && c.mapping.MayBeDate(l.At)
	return l
}
