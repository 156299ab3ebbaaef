package query

import (
	"slices"

	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// softens reports whether an unmarked note would replace a graver report that goes where it does, though neither
// is provably the later. A date is ordered by that report's reading, if it has one.
func (a newcomer) softens(aged bool) bool {
	return slices.ContainsFunc(a.session, func(c run.Claim) bool {
		return c.Lineage == verdict.FirstHand && c.Seq < a.Seq && (aged || c.Reading == record.NoReading) &&
			a.graver(c.Value, a.Value) && !a.provablyLater(a.Stamp, c.Stamp) && !a.provablyLater(c.Stamp, a.Stamp)
	})
}

// endOfUnmarked makes an unmarked record end no earlier than the lower numbers that it stands for.
// It keeps the record's own end if a lower number says otherwise and starts later, since only that end shows
// which is the newer.
func endOfUnmarked(r *record.Record, session []run.Claim) int32 {
	end := r.Stamp.Latest
	for i := range session {
		switch c := &session[i]; {
		case c.Lineage != verdict.FirstHand, c.Seq > r.Seq, c.Stamp.Era != r.Stamp.Era, c.Stamp.Earliest == record.NoEarliest:
		case c.Stamp.Earliest > r.Stamp.Earliest && c.Value != r.Value:
			return r.Stamp.Latest
		default:
			end = max(end, c.Stamp.Latest)
		}
	}
	return end
}
