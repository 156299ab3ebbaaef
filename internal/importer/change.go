package importer

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"entente/internal/intake"
	"entente/internal/record"
	"entente/internal/timeline"
)

// A seq is made of three parts, so that the number alone, which is all that the
// network recalls beside the value and time, tells whether a row has changed:
//
//	bits 32 up   how many times the feed has reported on this fact
//	bits 1-31    a hash of the fact's name, the location, the note and home_only
//	bit 0        set if the report says that the thing has gone from the feed
const (
	revisionShift = 32
	goneBit       = 1
)

func fingerprint(o *intake.Observation) uint64 {
	h := xxh3.HashSeed(o.Location, xxh3.HashStringSeed(o.Note, xxh3.HashStringSeed(o.Attribute, xxh3.HashString(o.Thing))))
	if o.HomeOnly {
		h = ^h
	}
	return uint64(uint32(h)) &^ goneBit
}

// A told is the feed's last report on a fact. The zero told is none. Its times are
// by this machine's clock.
type told struct {
	seq    uint64
	value  record.Value
	at     time.Time // of what it reported
	latest time.Time // the end of its stamp

	// overtaken means that another source has since told the issuer's saying
	// something else. The times are then those of that telling.
	overtaken bool
}

// toldOf reads a record of a network whose timeline is ahead of this machine's clock by so much.
func toldOf(r *record.Record, ahead time.Duration) told {
	t := told{seq: r.Seq, value: r.Value, at: intake.Instant(r.ObservedAt), overtaken: r.Extra != nil}
	earliest, latest := r.Stamp.Labels()
	if t.at.IsZero() && earliest != nil {
		t.at = earliest.Add(-ahead)
	}
	if latest != nil {
		t.latest = latest.Add(-ahead)
	}
	return t
}

func (t told) gone() bool { return t.seq&goneBit != 0 }

// An Outcome is what becomes of a row's word on one fact, or of a fact that has no row.
type Outcome string

// The outcomes. The first three are reports.
const (
	New       Outcome = "new"
	Changed   Outcome = "changed"
	Gone      Outcome = "gone"
	Unchanged Outcome = "unchanged"
	Older     Outcome = "older" // than what the feed has already said
	nothing   Outcome = ""
)

// A dating is how a report's stamp is to be made. A batch has only one.
type dating int

const (
	stated   dating = iota // from the file's time and the mapping's accuracy
	imported               // between the import's time token and its arrival
	undated                // only before its arrival
	datings
)

// A Report is an observation that an import sends.
type Report struct {
	intake.Observation
	Outcome Outcome `json:"outcome"`
	Row     int     `json:"row,omitempty"`
	// Redated marks a change to an outside feed whose stated time does not prove it
	// later than what it replaces. It is dated by the import.
	Redated bool `json:"redated,omitempty"`

	dating dating
}

// A comparison decides what to report. It does no input or output.
type comparison struct {
	*File
	now    time.Time
	teller string // the network and source
}

// outdates reports whether the last report is newer than a word as of at, which is
// zero for now. At one time, a source may correct itself but not another: two
// copies of a file would otherwise correct each other for ever.
func (t told) outdates(at time.Time) bool {
	return !at.IsZero() && (at.Before(t.at) || t.overtaken && at.Equal(t.at))
}

// row compares a statement with the last report on its fact.
func (c *comparison) row(s *statement, last told) Report {
	r := Report{Observation: *s, Row: int(s.Seq), Outcome: Changed}
	value, ownTime := s.Value, !s.ObservedAt.IsZero()
	if s.Withdrawn {
		value = record.Value{Kind: record.Withdrawn}
	}
	// A row that comes back was last changed before it went, so the file dates its return.
	if !ownTime || last.gone() {
		r.ObservedAt = c.asOf
	}
	// Exports of one report differ in its location, since a fact has only a point.
	// They are all other people's words, which nothing corrects at the same time.
	same := !last.overtaken && value == last.value && (c.Own || uint64(uint32(last.seq)) == fingerprint(s))
	last.overtaken = last.overtaken || c.Own && value != last.value
	switch {
	case s.Withdrawn && (last.seq == 0 || value == last.value && !last.overtaken):
		return Report{}
	case last.seq == 0:
		r.Outcome = New
	case !same && last.outdates(r.ObservedAt):
		return Report{Outcome: Older}
	// A row's own later time is a new sighting. A new file's is not, or every poll would report all its rows.
	case same && (!ownTime || c.Own || !s.ObservedAt.After(last.at)):
		return Report{Outcome: Unchanged}
	}
	c.finish(&r, last, 0)
	return r
}

// missing decides about a fact that the feed has reported, and on which the file has no row.
func (c *comparison) missing(thing, attribute string, last told) Report {
	value := c.mapping.Gone(attribute)
	if !last.overtaken && (last.gone() || value == last.value) || last.outdates(c.asOf) {
		return Report{}
	}
	r := Report{Outcome: Gone, Observation: intake.Observation{
		Thing: thing, Attribute: attribute, ObservedAt: c.asOf, HomeOnly: c.mapping.HomeOnly, Cites: c.cite("missing", ""),
	}}
	if r.Withdrawn = value.Kind == record.Withdrawn; !r.Withdrawn {
		r.Value = value
	}
	c.finish(&r, last, goneBit)
	return r
}

// finish numbers and dates a report, and names its bulletin.
func (c *comparison) finish(r *Report, last told, flags uint64) {
	r.Seq = (last.seq>>revisionShift+1)<<revisionShift | fingerprint(&r.Observation) | flags
	issuer := c.mapping.Issuer
	switch {
	case c.Own:
		r.dating = undated
	case r.ObservedAt.IsZero():
		r.dating = imported
	case issuer != "" && last.seq != 0 && !c.provablyAfter(r.ObservedAt, last.latest):
		// Only time orders an issuer's bulletins. Left as it is, the correction
		// would stand beside the mistake, and contest it.
		r.dating, r.Redated = imported, true
	}
	// The same stated time gives the same name in every network, so that the second
	// telling is a retelling. No name has a : or / after the issuer's own.
	if issuer != "" && r.dating == stated {
		r.Bulletin = issuer + r.ObservedAt.UTC().Format("20060102T150405.999999Z")
	} else if issuer != "" {
		r.Bulletin = fmt.Sprintf("%sloaded-%08x-%d", issuer, uint32(xxh3.HashString(c.teller+c.mapping.Feed)), r.Seq>>revisionShift)
	}
}

// rounding is more than ticks, readings cut to the second, and the age of a time token add to a stamp.
const rounding = 3 * time.Second

// provablyAfter reports whether the stamp of a stated time will begin after an instant.
func (c *comparison) provablyAfter(t, instant time.Time) bool {
	drift := c.now.Sub(t).Abs() / 1e6 * timeline.DriftPPM
	return t.Sub(instant) > c.mapping.Accuracy+drift+rounding
}
