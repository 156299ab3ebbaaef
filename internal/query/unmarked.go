package query

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/store"
	"entente/internal/verdict"
)

// lookBack keeps a long batch linear. Each stretched record carries the end of those before it.
const lookBack = 1024

// stretchUnmarked makes each unmarked record of one thing end no earlier than the lower numbers that it stands for.
// It returns the indexes of those that it has changed.
func stretchUnmarked(shard store.Shard, records []record.Record, hints []Hint) (changed []int) {
	told := map[stream][]run.Claim{}
	for i := range records {
		if r := &records[i]; hints[i].Unmarked && told[streamOf(r)] == nil {
			told[streamOf(r)] = append([]run.Claim{}, shard.Picture.ClaimsOfSession(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller)...)
		}
	}
	for i := range records {
		r := &records[i]
		claims, wanted := told[streamOf(r)]
		if !wanted {
			continue
		}
		if hints[i].Unmarked {
			if end := endOfUnmarked(r, claims[max(0, len(claims)-lookBack):]); end != r.Stamp.Latest {
				r.Stamp.Latest, changed = end, append(changed, i)
			}
		}
		told[streamOf(r)] = append(claims, run.Claim{Claim: verdict.ClaimOf(r), HomeOnly: r.HomeOnly})
	}
	return changed
}

// endOfUnmarked keeps the record's own end if a lower number says otherwise and starts later, since only that end shows
// which is the newer. A home-only report's time must not show in a shareable stamp.
func endOfUnmarked(r *record.Record, session []run.Claim) int32 {
	end := r.Stamp.Latest
	for i := range session {
		switch c := &session[i]; {
		case c.Lineage != verdict.FirstHand, c.Seq > r.Seq, c.Stamp.Era != r.Stamp.Era, c.Stamp.Earliest == record.NoEarliest, c.HomeOnly && !r.HomeOnly:
		case c.Stamp.Earliest > r.Stamp.Earliest && c.Value != r.Value:
			return r.Stamp.Latest
		default:
			end = max(end, c.Stamp.Latest)
		}
	}
	return end
}
