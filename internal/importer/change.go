package importer

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// An Outcome is what becomes of a row's word on one fact, or of a fact that has no row.
type Outcome string

// The outcomes. The first four are reports.
const (
	New       Outcome = "new"
	Changed   Outcome = "changed"
	Gone      Outcome = "gone"
	Restated  Outcome = "restated" // unchanged, but another witness has since said otherwise
	Unchanged Outcome = "unchanged"
	Older     Outcome = "older"    // than what the feed has already said
	Stranded  Outcome = "stranded" // gone, but a colleague's to withdraw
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
	// Redated marks a change to a bulletin that release 0.1.0 dated by its import. Under
	// its stated time it would lose to what it replaces, so it is dated by this import.
	Redated bool `json:"redated,omitempty"`

	dating dating
}

// A comparison decides what to report. It does no input or output.
type comparison struct {
	*File
	teller string // the network and source
}

// row compares a statement with the history of its fact.
func (c *comparison) row(s *statement, h *history) Report {
	// What only a lesser source has told does not stand in for this one's telling.
	if h.by == answer.ToldByLesser {
		h = &history{ended: h.ended}
	}
	r := Report{Observation: *s, Row: int(s.Seq), Outcome: Changed}
	value, ownTime, repeat := s.Value, !s.ObservedAt.IsZero(), s.Repeats != nil
	if s.Withdrawn {
		value = record.Value{Kind: record.Withdrawn}
	}
	// A colleague's word must be answered, but cannot be withdrawn, nor stand in for the source's own.
	if theirs := h.handedOver(); theirs != nil && !s.Withdrawn && theirs.last.value != value {
		h = theirs
	}
	// A row that comes back was last changed before it went, so the file dates its return.
	if !repeat && (!ownTime || h.last.seq.gone()) {
		r.ObservedAt = c.asOf
	}
	// Exports of one report differ in its location, so repeats compare values only.
	same := value == h.last.value && (repeat || h.last.seq.describes(s) || value == h.own.value && h.own.seq.describes(s))
	switch {
	case s.Withdrawn && (!h.exists() || value == h.last.value):
		return Report{}
	case !h.exists():
		r.Outcome = New
	// Repeats are other people's words, which nothing corrects at the same time.
	case !same && (h.outdates(r.ObservedAt) || repeat && ownTime && r.ObservedAt.Equal(h.last.at)):
		return Report{Outcome: Older}
	// A row's own later time is a new sighting. A new file's is not, or every poll would report all its rows.
	case !same || ownTime && !repeat && s.ObservedAt.After(h.last.at):
	case h.contradicted && !ownTime && !c.Own && (c.asOf.IsZero() || c.asOf.After(h.last.at)):
		r.Outcome = Restated
	default:
		return Report{Outcome: Unchanged}
	}
	c.finish(&r, h)
	r.HomeOnly = r.HomeOnly || r.Outcome == Restated && h.onlyAtHome
	return r
}

// missing decides about a fact that the feed has reported, and on which the file has no row.
// That a thing has gone is said once: it is no sighting, so it answers no other witness.
func (c *comparison) missing(key answer.Key, h *history) Report {
	value := c.mapping.Gone(key.Attribute)
	stands := func(h *history) bool {
		return h != nil && h.exists() && !h.last.seq.gone() && value != h.last.value && !h.outdates(c.asOf)
	}
	if theirs := h.handedOver(); !stands(h) && (!stands(theirs) || theirs.last.value.Kind == record.Withdrawn) {
		return Report{}
	} else if !stands(h) && value.Kind == record.Withdrawn {
		return Report{Outcome: Stranded}
	}
	r := Report{Outcome: Gone, Observation: intake.Observation{
		Thing: key.Thing, Attribute: key.Attribute, ObservedAt: c.asOf, HomeOnly: c.mapping.HomeOnly || h.keptHome,
	}}
	if r.Withdrawn = value.Kind == record.Withdrawn; !r.Withdrawn {
		r.Value = value
	}
	c.finish(&r, h)
	return r
}

// finish numbers, cites and dates a report, and names its bulletin.
func (c *comparison) finish(r *Report, h *history) {
	number := h.own.seq.next(&r.Observation, r.Outcome == Gone)
	r.Seq, r.Cites = uint64(number), c.cite(r)
	switch {
	case r.Repeats != nil:
		r.dating = undated
	case r.ObservedAt.IsZero():
		r.dating = imported
	case h.redated && !c.options.Clock.provablyAfter(r.ObservedAt, c.mapping.Accuracy, h.ended):
		r.dating, r.Redated = imported, true
	}
	issuer := c.mapping.Issuer
	if issuer == "" {
		return
	}
	r.Shareable = !r.HomeOnly // it comes from the file, whoever else has told it at home
	// No name has a : or / after the issuer's own.
	if r.dating != stated {
		r.Bulletin = fmt.Sprintf("%sloaded-%08x-%d", issuer, uint32(xxh3.HashString(c.teller+c.mapping.Feed)), number.revision())
		return
	}
	// The same stated time gives the same name in every network, so that the second telling
	// is a retelling. If two sources' copies differ, nothing says which is the correction.
	edition := record.Edition{Series: issuer, Stated: r.ObservedAt.UnixMicro()}
	if h.by == answer.ToldByCaller && r.ObservedAt.Equal(h.last.at) {
		edition.Correction = h.correction + 1
	}
	r.Bulletin = edition.Name()
}
