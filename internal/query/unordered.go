package query

import (
	"cmp"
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

// A view is what a session's reports of one lane may depend on. A shareable stamp must show nothing of a home-only report.
type view struct {
	stream
	homeOnly bool
}

// viewsOf returns the views that hold a record, its own first.
func viewsOf(r *record.Record) []view {
	return slices.Compact([]view{{streamOf(r), r.HomeOnly}, {streamOf(r), true}})
}

// claimsInView returns a copy of the saved claims of a record's view.
func claimsInView(shard store.Shard, r *record.Record) []run.Claim {
	claims := slices.Clone(shard.Picture.ClaimsOfSession(answer.Key{Thing: r.Thing, Attribute: r.Attribute}, r.Teller))
	return slices.DeleteFunc(claims, func(c run.Claim) bool { return c.HomeOnly && !r.HomeOnly })
}

// keepGraverHeard amends the hinted records of one thing. One that is held under its stamp keeps that.
func keepGraverHeard(shard store.Shard, records []record.Record, hints []Hint, held map[int]bool) {
	policy, told, highest := shard.Picture.Policy(), map[view][]run.Claim{}, map[view]uint64{}
	for i := range records {
		r, h, views := &records[i], hints[i], viewsOf(&records[i])
		for _, v := range views {
			highest[v] = max(highest[v], r.Seq)
		}
		if _, read := told[views[0]]; !read && (h.Unmarked || h.Aged || h.MayRestart) {
			told[views[0]] = claimsInView(shard, r)
		}
	}
	for i := range records {
		r, h, views := &records[i], hints[i], viewsOf(&records[i])
		claims := told[views[0]]
		s := newcomer{policy, r, claims[max(0, len(claims)-lookBack):]}
		switch {
		case h.Unmarked && s.softens(h.Aged):
			r.Confidence |= record.Backdated // a partner that cannot read it keeps the graver one, and queues the fact
		case h.Unmarked && !held[i]:
			r.Stamp.Latest = endOfUnmarked(r, s.session)
		}
		switch {
		case held[i]:
		case h.Aged:
			r.Stamp = s.stampOfAged()
		case h.MayRestart && r.Seq == highest[views[0]] && s.mayBeRenumbered():
			r.Stamp.Earliest = record.NoEarliest
		}
		for _, v := range views {
			if claims, wanted := told[v]; wanted {
				told[v] = append(claims, run.Claim{Claim: verdict.ClaimOf(r), HomeOnly: r.HomeOnly})
			}
		}
	}
}

// A newcomer is an unsaved report, beside what its view holds.
type newcomer struct {
	policy *verdict.Policy
	*record.Record
	session []run.Claim
}

func (a newcomer) graver(x, y record.Value) bool {
	return a.policy.Rule(a.Thing, a.Attribute).Lifts(y, x)
}

// provablyLater takes two stamps of the report's network.
func (a newcomer) provablyLater(y, x record.Stamp) bool {
	return y.Earliest != record.NoEarliest && a.isAfter(y.Era, int64(y.Earliest), x.Era, int64(x.Latest))
}

// isAfter compares two ticks, each of an era of the report's network.
func (a newcomer) isAfter(era record.Era, at int64, other record.Era, then int64) bool {
	tick, network := record.Tick.Milliseconds(), a.Teller.Network
	floor, related := a.policy.Order.Floor(timeline.EraKey{Network: network, Era: era}, at*tick, timeline.EraKey{Network: network, Era: other})
	return related && floor > then*tick
}

// stampOfAged widens the stamp of a note with an age, if it would be superseded by a milder note, or supersede a graver
// report, with no proof of their order. Its reading says when it was told, and the rule cannot tell that from a date.
// It keeps an earliest: with none it would fade no old report, and would supersede those that have none.
func (a newcomer) stampOfAged() record.Stamp {
	own := verdict.ClaimOf(a.Record)
	hides := func(y, x *verdict.Claim) bool {
		return verdict.Supersedes(y, x) && a.graver(x.Value, y.Value) && !a.provablyLater(y.Stamp, x.Stamp)
	}
	for range 3 { // to move one bound can make it necessary to move the other
		before := own.Stamp
		for i := range a.session {
			switch c := &a.session[i].Claim; {
			case record.IsBackdated(c.Confidence) && hides(c, &own):
				own.Stamp.Latest = c.Stamp.Latest + 1
			case c.Stamp.Earliest != record.NoEarliest && hides(&own, c) && a.mayYieldTo(c):
				own.Stamp.Earliest = c.Stamp.Earliest - 1
			}
		}
		if own.Stamp == before {
			break
		}
	}
	return own.Stamp
}

// mayYieldTo reports whether no milder value can gain if the note looks older: it is the all-clear or null, or the graver report will hold.
func (a newcomer) mayYieldTo(graver *verdict.Claim) bool {
	rule := a.policy.Rule(a.Thing, a.Attribute)
	class, _ := a.policy.Counts(graver.Teller)
	sure := int(cmp.Or(record.Percent(graver.Confidence), 100)) >= a.policy.Treaty.CredibleConfidence
	holds := rule.Graded() && graver.Value.Kind != record.Withdrawn && int(class) >= rule.CredibleClass && sure
	return holds || rule.AllClear(a.Value) || a.Value.Kind == record.Withdrawn
}

// lateTicks is how long after a higher number a report must end, to be taken for more than overtaken on its way.
const lateTicks = int64(10 * time.Second / record.Tick)

// mayBeRenumbered reports whether a report that is no retry is graver than a higher number, has come
// well after each under as new a token, and has a stamp that does not show that to the rule.
func (a newcomer) mayBeRenumbered() bool {
	var lifted, unproven, unseen, unbounded, older bool
	for i := range a.session {
		switch c, own := &a.session[i], a.Stamp; {
		case c.Lineage != verdict.FirstHand, c.Seq <= a.Seq:
		case c.Stamp.Era > own.Era, c.Stamp.Era == own.Era && (c.Stamp.Earliest > own.Earliest || int64(c.Stamp.Latest)+lateTicks >= int64(own.Latest)):
			return false
		default:
			lifted, unproven = lifted || a.graver(a.Value, c.Value), unproven || !a.provablyLater(own, c.Stamp)
			unseen = unseen || !a.looksLater(c.Stamp)
			unbounded, older = unbounded || c.Stamp.Earliest == record.NoEarliest, older || c.Stamp.Era < own.Era
		}
	}
	return lifted && unproven && (unseen || unbounded && older) // the rule compares ends alone only within an era
}

// looksLater reports whether steps 3.4 and 3.5 of the rule hear a report for its newer token, if it ends well after a stamp.
// It then needs its earliest, which alone keeps it heard when an older report comes still later.
func (a newcomer) looksLater(x record.Stamp) bool {
	own, middle := a.Stamp, func(s record.Stamp) int64 { return (int64(s.Earliest) + int64(s.Latest)) >> 1 }
	if x.Era == own.Era {
		return own.Earliest > x.Earliest
	}
	return x.Earliest != record.NoEarliest && a.isAfter(own.Era, int64(own.Earliest), x.Era, int64(x.Earliest)) &&
		a.isAfter(own.Era, middle(own), x.Era, middle(x)+1+lateTicks/2)
}
