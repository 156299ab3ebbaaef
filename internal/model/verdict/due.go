package verdict

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

// A deadline is when one claim stops vouching for its value, in an era of the fact in hand.
type deadline struct {
	ms  int64
	era int32
}

// An expiry finds when the value of a finished evaluation needs a new report. It changes nothing that the evaluation has decided.
type expiry struct{ *evaluation }

// due is step 11. It reads only what a summary's row has of each entry, so rows and records give one time.
func (h expiry) due(v *Verdict, plans []timeline.Instant) timeline.Instant {
	if h.rule.Descriptive {
		return timeline.Instant{}
	}
	// By era, the latest of the supporters that are not credible, and after those of the ones that are.
	eras := len(h.eras.here)
	resize(&h.deadlines, 2*eras)
	for i := range h.deadlines {
		h.deadlines[i] = noEarliest
	}
	told, listed := h.rule.Freshness(&h.shown, false).Milliseconds(), h.rule.Freshness(&h.shown, true).Milliseconds()
	credible, ends := false, false
	for i, counts := range h.vouchers {
		fresh := either(told != listed && (h.isListing(i) || h.claims[i].Lineage == Doubt), listed, told)
		end, at := h.statedEnd(i), &h.deadlines[int(h.notes[i].era)+eras*count(counts)]
		*at, credible, ends = max(*at, h.deadlineOf(i, fresh, end)), credible || counts, ends || end != noLatest
	}
	last := h.lastOf(h.deadlines[eras*count(credible):][:eras])
	if ends && !h.shown.Sense.Warns() {
		last = h.boundByEnds(last, credible, v.Rule == Ruled)
	}
	if last.ms != noEarliest && !h.shown.Sense.Warns() && slices.ContainsFunc(h.live, h.listsAnEnd) {
		last = h.boundByLists(last, credible)
	}
	if last.ms == noEarliest {
		return timeline.Instant{}
	} else if len(plans) > 0 && !h.shown.Sense.Warns() {
		return h.boundByPlans(last, credible, plans)
	}
	return h.instant(last)
}

func (h expiry) instant(d deadline) timeline.Instant {
	if d.ms == noLatest {
		return timeline.Instant{}
	}
	return timeline.Instant{EraKey: h.eras.at(d.era).EraKey, MS: d.ms}
}

// ends returns those that bound the due time of a value that is no warning, or would if the fact had one.
func (h expiry) ends(v *Verdict) (ends []timeline.Instant) {
	if h.rule.Descriptive || h.shown.Sense.Warns() {
		return nil
	}
	anyCredible := false
	for _, credible := range h.vouchers {
		anyCredible = anyCredible || credible
	}
	add := func(end deadline) { ends = append(ends, h.instant(end)) }
	h.eachVouchersEnd(anyCredible, v.Rule == Ruled, add)
	h.eachListedEnd(anyCredible, add)
	return ends
}

// boundByPlans brings a deadline forward to the first of some ends that related ids state, and that no entry which vouches is provably later than.
func (h expiry) boundByPlans(last deadline, anyCredible bool, plans []timeline.Instant) timeline.Instant {
	due, vouched := h.instant(last), h.eras.at(last.era).EraKey
	order := func(x, y timeline.Instant) int {
		return cmp.Or(cmp.Compare(x.MS+h.eras.zeroOf(x.EraKey), y.MS+h.eras.zeroOf(y.EraKey)), cmp.Compare(x.Network, y.Network), cmp.Compare(x.Era, y.Era))
	}
	for _, end := range plans {
		binds := due.IsZero() || order(end, due) < 0
		for i, credible := range h.vouchers {
			if binds && credible == anyCredible && h.hasStart(i) {
				made, related := h.eras.order.Floor(h.eras.at(h.notes[i].era).EraKey, h.madeFrom(i), end.EraKey)
				binds = !related || made <= end.MS
			}
		}
		if binds {
			due = end
		}
	}
	if ms, related := h.eras.order.Floor(due.EraKey, due.MS, vouched); !due.IsZero() && related && due.Network != vouched.Network {
		return timeline.Instant{EraKey: vouched, MS: ms} // as carry does
	}
	return due
}

// hasStart reports whether an entry is known to have been made no earlier than madeFrom says.
func (h expiry) hasStart(i int32) bool {
	return h.notes[i].earliest != noEarliest || h.timing(i).Wait() == 0
}

// vouchers yields the entries that vouch for the value shown, and whether each is credible.
func (h expiry) vouchers(yield func(i int32, credible bool) bool) {
	for _, i := range h.counted {
		if h.inputs[i].Role == RoleSupports && !yield(i, h.notes[i].credible) {
			return
		}
	}
	for _, i := range h.rulings {
		if h.inputs[i].Role == RoleRuling && h.agrees(i, &h.shown) && !yield(i, true) {
			return
		}
	}
	for _, i := range h.doubts {
		n := &h.notes[i]
		confirms := h.inputs[i].Role == RoleDoubt && (n.confirms != i || h.claims[i].Marks&wasListed != 0) && h.barred(i) == undecided && h.agrees(i, &h.shown)
		if confirms && !yield(i, n.credible && (h.claims[i].Ref == "" || h.notes[n.confirms].credible)) {
			return
		}
	}
}

// boundByEnds brings a deadline forward to each stated end that no provably later entry has renewed.
func (h expiry) boundByEnds(last deadline, anyCredible, ruled bool) deadline {
	h.eachVouchersEnd(anyCredible, ruled, func(end deadline) { last = h.earlier(last, end) })
	return last
}

func (h expiry) earlier(x, y deadline) deadline {
	if h.comesAfter(x, y) {
		return y
	}
	return x
}

func (h expiry) eachVouchersEnd(anyCredible, ruled bool, visit func(deadline)) {
	h.later.reset()
	for i, credible := range h.vouchers {
		if n := &h.notes[i]; credible == anyCredible {
			h.later.add(n.era, n.earliest)
		}
	}
	for i, credible := range h.vouchers {
		n := &h.notes[i]
		end := deadline{h.statedEnd(i), n.era}
		heard := credible == anyCredible || h.isCredible(h.inputs[i].Class, 100)
		lapses := ruled && h.inputs[i].Role == RoleRuling // what it overrules may count again then
		if heard && end.ms != noLatest && (lapses || h.later.lead(&h.eras, &n.span) == 0) {
			visit(end)
		}
	}
}

// boundByLists brings a deadline forward to each end that a list states. A list may know of what is to come,
// such as a planned closure, so nothing that is seen before then answers that.
func (h expiry) boundByLists(last deadline, anyCredible bool) deadline {
	vouched := last.era
	h.eachListedEnd(anyCredible, func(end deadline) { last = h.earlier(last, end) })
	return h.carry(last, vouched)
}

func (h expiry) eachListedEnd(anyCredible bool, visit func(deadline)) {
	h.later.reset()
	for i, credible := range h.vouchers {
		if credible == anyCredible && h.hasStart(i) {
			h.later.add(h.notes[i].era, h.madeFrom(i))
		}
	}
	for _, i := range h.live {
		role, heard := h.inputs[i].Role, !anyCredible || h.isCredible(h.standings[i].class(), 100) || h.claims[i].Value.Kind == record.Withdrawn
		if !heard || !h.listsAnEnd(i) || !role.Counted() && role != RoleSetAside && role != RoleWithdrawal && !h.notes[i].unseenEnd {
			continue
		}
		end := deadline{h.statedEnd(i), h.notes[i].era}
		// After a gap of unknown length, only the new era's labels can say when that date is.
		for _, era := range h.later.anchorsOf(&h.eras) {
			if from, to := h.eras.at(end.era), h.eras.at(era); to.Network == from.Network && to.Era > from.Era && h.eras.floor(h.notes[i].era, h.statedEnd(i), era) == noEarliest {
				end = deadline{h.untilIn(i, era), era}
			}
		}
		if h.later.lead(&h.eras, &span{era: end.era, earliest: end.ms, latest: end.ms}) == 0 {
			visit(end)
		}
	}
}

// carry returns a deadline in another network's era, if it can. Its own may since have ended in a gap.
func (h expiry) carry(d deadline, era int32) deadline {
	if ms := h.eras.floor(d.era, d.ms, era); ms != noEarliest && h.eras.at(era).Network != h.eras.at(d.era).Network {
		return deadline{ms, era}
	}
	return d
}

// deadlineOf returns when a supporter falls due, or noLatest if it never does.
func (h expiry) deadlineOf(i int32, fresh, stated int64) int64 {
	if fresh == 0 || stated != noLatest && h.shown.Sense.Warns() {
		return stated
	}
	wait := h.timing(i).Wait()
	left := when(wait != record.UnknownWait, fresh-wait.Milliseconds())
	return min(h.after(i, left), stated, timeline.MaxMS)
}

// after returns the least that a claim's era can read when some time has truly passed since the claim was made.
func (h expiry) after(i int32, ms int64) int64 {
	made := h.madeFrom(i)
	return made + ms - h.eras.lostSince(h.notes[i].era, made)
}

// madeFrom returns the time from which a claim's age counts.
func (h expiry) madeFrom(i int32) int64 {
	switch n := &h.notes[i]; {
	case n.earliest != noEarliest:
		return n.earliest
	case n.latest != noLatest:
		return n.latest - h.grain
	}
	return -timeline.MaxMS
}

// statedEnd returns the end that a claim states, or noLatest. A date is placed by its label in the claim's own era.
func (h expiry) statedEnd(i int32) int64 {
	c, end := &h.claims[i], int64(noLatest)
	if c.Until != 0 {
		end = h.untilIn(i, h.notes[i].era)
	}
	if c.Lineage == Ruling {
		if lasts, _ := record.Lasts(c.Ref); lasts > 0 {
			end = min(end, h.after(i, lasts.Milliseconds()))
		}
	}
	return end
}

// untilIn places a claim's until by its label in an era.
func (h expiry) untilIn(i, era int32) int64 {
	key := h.eras.at(era).EraKey
	lost := when(era == h.notes[i].era, h.eras.lostSince(era, h.notes[i].earliest)) // a later era may have found it
	slip := when(!h.shown.Sense.Warns(), max(h.eras.order.Slip(key), lost))
	return min(max(1000*int64(h.claims[i].Until)-key.Era.Label(0).UnixMilli()-slip, -timeline.MaxMS), timeline.MaxMS)
}

// lastOf returns the last of one deadline in each era.
func (h expiry) lastOf(byEra []int64) deadline {
	last := deadline{ms: noEarliest}
	for era, ms := range byEra {
		if d := (deadline{ms, int32(era)}); ms != noEarliest && (last.ms == noEarliest || h.comesAfter(d, last)) {
			last = d
		}
	}
	return last
}

// comesAfter is a total order of deadlines, by an estimate of their true times. Each is
// sound by itself, so a wrong estimate can only make a fact fall due a little early.
func (h expiry) comesAfter(y, x deadline) bool {
	if y.era == x.era || y.ms == noLatest || x.ms == noLatest {
		return y.ms > x.ms
	}
	a, b := h.eras.at(y.era), h.eras.at(x.era)
	if later := y.ms + a.zeroMS - x.ms - b.zeroMS; later != 0 {
		return later > 0
	}
	return a.Network > b.Network || a.Network == b.Network && a.Era > b.Era
}

// zeroOf estimates when an era began, on a clock that is common to all networks.
func (e *eras) zeroOf(era timeline.EraKey) int64 {
	label := era.Era.Label(0).UnixMilli()
	return e.order.Skews().Correct(era.Network, label, label)
}
