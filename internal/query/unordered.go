package query

import (
	"slices"
	"time"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/store"
	"entente/internal/timeline"
	"entente/internal/verdict"
)

// The rule takes a session's reports in the order of their numbers, unless their records show that to be in doubt.
// Some doubts show only in a request. A store then widens the stamp, or marks the record, so that the graver report is heard.

// lookBack keeps a long batch linear. Each stretched record carries the end of those before it.
const lookBack = 1024

// keepGraverHeard amends the hinted records of one thing. One that is held under its stamp keeps that.
func keepGraverHeard(shard store.Shard, records []record.Record, hints []Hint, held map[int]bool) {
	policy, told, highest := shard.Picture.Policy(), map[stream][]run.Claim{}, map[stream]uint64{}
	for i := range records {
		r, h := &records[i], hints[i]
		if highest[streamOf(r)] = max(highest[streamOf(r)], r.Seq); (h.Unmarked || h.Aged || h.MayRestart) && told[streamOf(r)] == nil {
			told[streamOf(r)] = append([]run.Claim{}, shard.Picture.ClaimsOfSession(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller)...)
		}
	}
	for i := range records {
		r, h := &records[i], hints[i]
		claims, wanted := told[streamOf(r)]
		if !wanted {
			continue
		}
		s := newcomer{policy, r, claims[max(0, len(claims)-lookBack):]}
		switch {
		case h.Unmarked && s.softens(h.Aged):
			r.Confidence |= record.Backdated // a partner that cannot read it keeps the graver one, and queues the fact
		case h.Unmarked && !held[i]:
			r.Stamp.Latest = endOfUnmarked(r, s.session)
		}
		if !held[i] && (h.Aged && s.agesAreUnordered() || h.MayRestart && r.Seq == highest[streamOf(r)] && s.mayBeRenumbered()) {
			r.Stamp.Earliest = record.NoEarliest
		}
		told[streamOf(r)] = append(claims, run.Claim{Claim: verdict.ClaimOf(r), HomeOnly: r.HomeOnly})
	}
}

// A newcomer is an unsaved report, beside what its session has said of its fact.
type newcomer struct {
	policy *verdict.Policy
	*record.Record
	session []run.Claim
}

func (a newcomer) graver(x, y record.Value) bool {
	rule := a.policy.Rule(a.Thing, a.Attribute)
	return new(rule.Read(x)).Graver(new(rule.Read(y)))
}

// provablyLater takes two stamps of the report's network.
func (a newcomer) provablyLater(y, x record.Stamp) bool {
	tick, network := record.Tick.Milliseconds(), a.Teller.Network
	floor, related := a.policy.Order.Floor(timeline.EraKey{Network: network, Era: y.Era}, int64(y.Earliest)*tick, timeline.EraKey{Network: network, Era: x.Era})
	return y.Earliest != record.NoEarliest && related && floor > int64(x.Latest)*tick
}

// agesAreUnordered reports whether a note with an age would supersede a graver report, or be superseded by a milder note,
// with no proof of their order. Its reading says when it was told, and the rule cannot tell that from a date.
func (a newcomer) agesAreUnordered() bool {
	own := verdict.ClaimOf(a.Record)
	hides := func(y, x *verdict.Claim) bool {
		return verdict.Supersedes(y, x) && a.graver(x.Value, y.Value) && !a.provablyLater(y.Stamp, x.Stamp)
	}
	return slices.ContainsFunc(a.session, func(c run.Claim) bool {
		return hides(&own, &c.Claim) || record.IsBackdated(c.Confidence) && hides(&c.Claim, &own)
	})
}

// lateTicks is how long after a higher number a report must end, to be taken for more than overtaken on its way.
const lateTicks = int64(10 * time.Second / record.Tick)

// mayBeRenumbered reports whether a report that is no retry is graver than a higher number, has come
// well after each under as new a token, and is not provably later than all.
func (a newcomer) mayBeRenumbered() bool {
	lifted, unproven := false, false
	for i := range a.session {
		switch c, own := &a.session[i], a.Stamp; {
		case c.Lineage != verdict.FirstHand, c.Seq <= a.Seq:
		case c.Stamp.Era > own.Era, c.Stamp.Era == own.Era && (c.Stamp.Earliest > own.Earliest || int64(c.Stamp.Latest)+lateTicks >= int64(own.Latest)):
			return false
		default:
			lifted, unproven = lifted || a.graver(a.Value, c.Value), unproven || !a.provablyLater(own, c.Stamp)
		}
	}
	return lifted && unproven
}
