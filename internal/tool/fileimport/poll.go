package fileimport

import (
	"errors"
	"fmt"
	"time"
)

// ErrIncomplete means that a poll has been saved as far as it goes, but that its feed may have warnings which the network lacks.
var ErrIncomplete = errors.New("the feed may have other warnings")

func (f *File) isPolled() bool { return f.options.Poll != nil }

// age returns how long a cache may have kept a file that would otherwise be true now.
func (f *File) age() time.Duration {
	if !f.isPolled() || f.options.AsOf != Now {
		return 0
	}
	return f.options.Poll.Age
}

// mayBeFresh reports whether the file's age may be only the error of a clock.
func (f *File) mayBeFresh() bool { return f.age() > 0 && f.options.Poll.MayBeFresher() }

// IsPart reports whether the file says that it is a part of a longer list, and its loader has not said otherwise.
func (f *File) IsPart() bool {
	return f.about.Page != "" && !f.isVouched()
}

func (f *File) page() string {
	return fmt.Sprintf("its %.80s says that it is not the whole list", f.about.Page)
}

// lacksRows returns what shows that a poll has only some of its list's rows, or "".
func (f *File) lacksRows() string {
	switch {
	case !f.isPolled():
		return ""
	case f.IsPart():
		return f.page()
	}
	return f.options.Poll.Lacks(f.Rows + f.Asides)
}

// mayLackRows returns why a poll does not show that what it lacks has gone, or "". That is no trouble while it lacks nothing.
func (f *File) mayLackRows() string {
	switch {
	case !f.isPolled():
	case f.options.Poll.MayBeCapped(f.Rows + f.Asides):
		return fmt.Sprintf("it lacks some of the feed's things, and has exactly %d rows, where some servers stop; if it is complete, download it, and import it once with --whole", f.Rows+f.Asides)
	case !f.about.Ends && !f.options.Whole:
		return "it lacks some of the feed's things, and may have been cut short; if its transfers are complete, give --whole"
	}
	return ""
}

// showsGone reports whether a thing that the file lacks has gone. Somebody can mend a file's wrong rows, so till then any may be that thing's.
// Nobody mends a poll's, so those hold back only the things that they name, unless one names none, or may be the sign of a cut.
func (c *comparison) showsGone(thing string) bool {
	if c.isWhole() || !c.isPolled() || c.partial != "" || c.lostAnID || c.strayID || c.jumbled || !c.about.Ends && c.Problems.has(c.lastRow) || c.totals.doubtful != nil {
		return c.isWhole()
	}
	_, misread := c.misread.Load(thing)
	return !misread
}

// hasStrayID reports whether a poll's wrong row has an id that the feed has never listed. Its cells may have shifted, so it may be any thing's.
func (c *comparison) hasStrayID(s *survey) bool {
	for thing := range c.misread.Range {
		if c.isPolled() && !s.misread[thing.(string)] {
			return true
		}
	}
	return false
}

// trouble returns ErrIncomplete if a poll that has been sent has not brought the network up to its feed.
func (c *comparison) trouble(sent Summary) error {
	switch {
	case !c.isPolled():
	case c.partial != "":
		return fmt.Errorf("%w, and nothing was taken to have gone: %s", ErrIncomplete, c.partial)
	case c.Problems.Count() > 0:
		first := c.Problems.First[0]
		return fmt.Errorf("%w: %d wrong rows were skipped, such as row %d: %s", ErrIncomplete, c.Problems.Count(), first.Row, first.Error)
	case c.line.behind && sent.Older > 0:
		return fmt.Errorf("%w: this copy is older than a list that has been loaded, so %d values were left out", ErrIncomplete, sent.Older)
	}
	return nil
}
