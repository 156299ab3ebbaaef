package verdict

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
)

// A marker is a lapsed claim that stands for all those of its group that have its value. It has no vote.
// It queues its fact unless the standing claims would have answered every one of them.

// repeatLastsMS is by how much a credible claim must lead a repeat, for that to give no reason. Its original may lapse a week later.
const repeatLastsMS = 3 * weekMS

// lapsedOriginal is what a marker of repeats names in a row. No store would save that as an original.
const lapsedOriginal = "lapsed"

// dropLapsed is step 0.
func (j *Judge) dropLapsed() {
	var spread Spread
	for i := range j.claims {
		spread.Add(&j.claims[i])
	}
	if j.fates = nil; spread.Long() {
		j.fates = j.lapser.Fates(len(j.claims), func(i int) *Claim { return &j.claims[i] }, func(i, k int) int {
			a, b := j.idOf(i), j.idOf(k)
			return bytes.Compare(a[:], b[:])
		})
		for i, fate := range j.fates {
			if fate&isMarker != 0 || fate&Lapsed != 0 && j.claims[i].Marks != 0 {
				j.mark(int32(i))
				j.entries[i].anyValue = fate&isAnyValue != 0 && j.claims[i].Lineage != Repeat && j.claims[i].Marks == 0
			} else if fate&Lapsed != 0 {
				j.entries[i].lapsed, j.entries[i].kind, j.inputs[i].Role = true, noEntry, RoleSuperseded
			}
		}
		for _, m := range j.lapser.markers {
			j.timeMarker(m)
		}
	}
	for _, i := range j.summarized {
		if c := &j.claims[i]; c.Lineage == FirstHand && c.Marks&^wasRevoked == IsEntry|hasLapsed || c.Lineage == Repeat && c.Ref == lapsedOriginal {
			j.mark(i)
		}
	}
}

// mark makes a claim the entry of a marker. It may stand for claims of any confidence, whose sources have not been revoked.
func (j *Judge) mark(i int32) {
	e, c := &j.entries[i], &j.claims[i]
	e.lapsed, e.kind, e.confidence, e.lasts, j.inputs[i].Role = true, lapsed, 100, e.lasts || c.Lineage != FirstHand, RoleLapsed
	if c.Lineage == Repeat {
		e.kind, e.echo, j.inputs[i].Role = repeat, !j.mayQueue(c.Value), RoleRepeat
	}
}

// timeMarker ends a marker of reports when the last of those can have ended. Labels give that, but
// between eras only for as much as the crossings bear them out, and the start of the followers' era is a bound too.
func (j *Judge) timeMarker(m marker) {
	e, place := &j.entries[m.claim], j.entries[m.third].era
	zero := j.claims[m.third].Stamp.Era.LabelMS(0)
	end := int64(m.week)*weekMS - zero
	if e.era != place {
		earlier := int64(0)
		if passed := j.eras.floor(place, 0, e.era); passed != noEarliest {
			unproven := max(0, zero-j.claims[m.claim].Stamp.Era.LabelMS(0)-passed)
			earlier = min(0, int64(m.ever)*weekMS-zero+unproven)
		}
		end = max(end, earlier)
	}
	e.era, e.from = place, timeline.TickAtOrAfter(end)
	e.earliest, e.latest = j.eras.at(place).bounds(record.NoEarliest, e.from)
}

// A markerRule is the part of an evaluation that weighs markers.
type markerRule struct{ *evaluation }

// valueOf returns a claim's value. A marker that may stand for any has the gravest hazard, or else a number, which is always in doubt.
func (h markerRule) valueOf(i int32) *record.Value {
	switch {
	case !h.entries[i].anyValue:
		return &h.claims[i].Value
	case len(h.rule.Hazards) > 0:
		return &h.rule.Hazards[0]
	}
	return &record.Value{Kind: record.Number}
}

// sortMarker lists a marker for the step that takes it up.
func (h markerRule) sortMarker(i int32) {
	if h.claims[i].Lineage == Bulletin {
		h.tellings = append(h.tellings, i)
	} else {
		h.doubt(i, ReasonLapsed)
	}
}

// takeMarkers removes the markers from the tellings, and returns them.
func (h markerRule) takeMarkers() (markers []int32) {
	h.tellings = slices.DeleteFunc(h.tellings, func(i int32) bool {
		if h.entries[i].lapsed {
			markers = append(markers, i)
		}
		return h.entries[i].lapsed
	})
	return markers
}

// A history is what a fact has of a series in which tellings have lapsed.
type history struct {
	last    place // the latest name that has
	markers []int32
	kept    []*bulletin
}

// histories takes bulletins that have their places.
func (h markerRule) histories(markers []int32) iter.Seq[*history] {
	type series struct {
		name        string
		form, scope uint8
	}
	all := map[series]*history{}
	for _, i := range markers {
		p := h.placeOf(h.claims[i].Ref)
		key := series{p.series, p.form, h.claims[i].scope()}
		s := cmp.Or(all[key], &history{})
		if s.markers == nil || p.compare(&s.last) > 0 {
			s.last = p
		}
		all[key], s.markers = s, append(s.markers, i)
	}
	for _, b := range h.bulletins {
		if s := all[series{b.series, b.form, h.claims[b.telling].scope()}]; s != nil && !b.loaded {
			s.kept = append(s.kept, b)
		}
	}
	return maps.Values(all)
}

// weighMarkers is the end of step 4.2. A name is *old* if it is no later than one that has lapsed, so its first telling may have.
func (h markerRule) weighMarkers(markers []int32) {
	for s := range h.histories(markers) {
		disordered := slices.ContainsFunc(s.kept, func(b *bulletin) bool { return h.isStale(b, s) })
		for _, i := range s.markers {
			if n := &h.notes[i]; h.values[i].Sense != treaty.NoValue && (disordered || !h.isEnded(i, s)) {
				issuer, _ := h.terms.IssuerOf(h.claims[i].Ref)
				h.speakAs(n, max(n.voice, int8(issuer.Class)))
				n.disordered = disordered
				h.doubt(i, ReasonLapsed)
			}
		}
		for _, b := range s.kept {
			if h.notes[b.telling].disordered = disordered; b.compare(&s.last) > 0 || b.retold || h.warns(b) {
				continue
			}
			h.notes[b.telling].earliest = noEarliest
			if !slices.ContainsFunc(s.markers, func(i int32) bool { return h.eras.lead(&h.entries[i].span, &b.span) > 0 }) {
				b.earliest = noEarliest
			}
		}
	}
}

// isStale reports whether an old name may have been told over a week after the latest that has lapsed, and no newer name has ended it.
func (h markerRule) isStale(b *bulletin, s *history) bool {
	return b.compare(&s.last) <= 0 && slices.ContainsFunc(s.markers, func(i int32) bool {
		p, e := h.placeOf(h.claims[i].Ref), &h.entries[i]
		return p.compare(&s.last) == 0 && (b.latest == noLatest || past(h.eras.floor(b.era, b.latest, e.era), &e.span) > weekMS)
	}) && !slices.ContainsFunc(s.kept, func(y *bulletin) bool {
		return y.compare(&s.last) > 0 && !y.retold && !y.disputed && y.teller >= b.teller && h.eras.lead(&y.span, &b.span) > 0
	})
}

// isEnded reports whether step 4.3 would end all that a marker stands for. An old name may have been told before, so it must be far later.
func (h markerRule) isEnded(marker int32, s *history) bool {
	c, said := &h.claims[marker], &h.values[marker]
	own := h.placeOf(c.Ref) // the latest name that has lapsed in its group
	for _, i := range s.markers {
		if p, t := h.placeOf(h.claims[i].Ref), h.claims[i].Teller; t.Network == c.Teller.Network && t.Level == c.Teller.Level && p.compare(&own) > 0 {
			own = p
		}
	}
	return slices.ContainsFunc(s.kept, func(b *bulletin) bool {
		return !b.retold && !b.disputed && b.teller >= h.standings[marker].class() && b.compare(&own) > 0 && (hasEdition(b) && !said.Sense.Warns() && !said.IsNumber() ||
			h.eras.lead(&b.span, &h.entries[marker].span) > when(b.compare(&s.last) <= 0, repeatLastsMS))
	})
}

// doubtDisordered queues a fact for each bulletin of a disordered series that is more cautious than its value. What has lapsed might have kept it in sight.
// While a marker of tellings may count, that goes for every telling and counted claim.
func (h markerRule) doubtDisordered() {
	if h.rule.Descriptive {
		return
	}
	list, all := h.tellings, h.doubtsATelling()
	if all {
		list = slices.Concat(list, h.counted)
	}
	for _, i := range list {
		if n := &h.notes[i]; (all && h.inputs[i].Role != RoleRetelling || n.disordered) && !h.entries[i].lapsed {
			if h.flagUnanswered(i); !n.named && h.values[i].Compare(&h.shown) < 0 && !h.agrees(i, &h.shown) {
				h.reasons, h.danger = h.reasons|ReasonLapsed, h.danger || h.values[i].Sense == treaty.Hazard
			}
		}
	}
}

// doubtsATelling reports whether a marker of tellings is still in doubt.
func (h markerRule) doubtsATelling() bool {
	return slices.ContainsFunc(h.others, func(i int32) bool { return h.notes[i].reason == ReasonLapsed && h.claims[i].Lineage == Bulletin })
}

// mayCount reports whether one of the claims that a marker stands for could still count or hold.
func (h markerRule) mayCount(i int32) bool {
	n := &h.notes[i]
	switch {
	case h.rule.Descriptive:
		return h.shown.Sense == treaty.NoValue
	case n.disordered, h.claims[i].Lineage == Bulletin && slices.ContainsFunc(h.bulletins, func(b *bulletin) bool { return h.mayBlock(i, b) }):
		return true // as a last word, it could take that one's vote
	case n.credible && h.values[i].Sense == treaty.Hazard && h.takesAnyValue():
		return !slices.ContainsFunc(h.counted, func(y int32) bool {
			by := &h.notes[y]
			return by.credible && by.tier >= n.tier && h.hasListedValue(y) && h.eras.lead(&by.span, &n.span) > h.window
		})
	case !h.fresh(i):
		return false
	case n.credible && !h.answeredByAnyClass(n), h.standings[i]&isUnmapped != 0, len(h.rulings) > 0: // it needs no weight to reopen a ruling
		return true
	}
	weight := h.terms.Classes[n.voice].Weight * 100 * pointsPerPercent
	return past(h.row(h.tiers)[n.era], &n.span)/h.rule.HalfLife.Milliseconds() < int64(bits.Len(uint(weight)))
}

// mayBlock reports whether a standing bulletin is of a marker's issuer, and is counted or would be fresh if it were flagged.
func (h markerRule) mayBlock(marker int32, b *bulletin) bool {
	issuer, _ := h.terms.IssuerOf(h.claims[marker].Ref)
	return issuer.Prefix == b.issuer.Prefix && !h.withdraws(b) &&
		(h.inputs[b.telling].Role.Counted() || !h.overtaken(&h.notes[b.telling], uint8(h.tierOf(b.teller))))
}

// appendFollowers adds to a row's claims the tellings that it lacks, and by which its importer finds the markers.
func (j *Judge) appendFollowers(row []int32) []int32 {
	from := len(row)
	for i, fate := range j.fates {
		if c := &j.claims[i]; fate == Needed && c.Lineage == Bulletin && !slices.Contains(row[:from], int32(i)) && slices.ContainsFunc(row[:from], func(k int32) bool {
			return j.entries[k].lapsed && j.claims[k].Lineage == Bulletin && j.claims[k].Teller.Level == c.Teller.Level
		}) {
			row = append(row, int32(i))
		}
	}
	if len(row) > from {
		slices.SortFunc(row, j.newestFirst)
	}
	return row
}

// mayBeWarier reports whether one of them could be more cautious than the value shown, or give the fact its only value.
func (h markerRule) mayBeWarier(i int32) bool {
	return h.shown.Sense == treaty.NoValue || h.valueOf(i).Kind == record.Number || h.values[i].Compare(&h.shown) < 0 && !h.agrees(i, &h.shown)
}

// outlived reports whether a credible claim is so much later than a repeat that its original may have lapsed.
func (h markerRule) outlived(i int32) bool {
	n := &h.notes[i]
	return past(h.floors[n.era], &n.span) > max(repeatLastsMS, h.window)
}
