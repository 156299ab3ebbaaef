package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// A report can outlast the one that replaced it: its source may have had two levels, or its own stamp may end later. Once that
// one has lapsed, no store can tell whose it was. So a report is *suspect* unless it is later than all that its network's markers
// stand for. It still counts, but it makes nothing cold, and the fact is queued if it could be more cautious without it.

// findSuspects is step 3.8.
func (j *Judge) findSuspects() {
	j.markers = j.markers[:0]
	if j.fates == nil && len(j.summarized) == 0 || j.rule.Descriptive {
		return
	}
	for i := range j.entries {
		if j.entries[i].kind == lapsed && j.claims[i].Lineage == FirstHand {
			j.markers = append(j.markers, int32(i))
		}
	}
	for i := 0; i < len(j.entries) && len(j.markers) > 0; i++ {
		if e := &j.entries[i]; e.kind == report && !j.now.isListing(int32(i)) {
			e.suspect = slices.ContainsFunc(j.markers, func(m int32) bool { return j.mayHaveReplaced(m, int32(i)) })
		}
	}
}

// mayHaveReplaced reports whether one of the reports that a marker stands for may have replaced another.
// One that has no earliest goes by its latest, since step 10 doubts its age anyway.
func (j *Judge) mayHaveReplaced(marker, i int32) bool {
	if a, b := &j.claims[marker], &j.claims[i]; a.Teller.Network != b.Teller.Network || a.Place() != b.Place() {
		return false
	}
	m, x, grain := j.entries[marker].span, j.entries[i].span, j.now.grain
	if x.earliest = roundDown(x.earliest, grain); x.earliest == noEarliest && x.latest != noLatest {
		x.earliest = roundUp(x.latest, grain)
	}
	m.latest = roundUp(m.latest, grain)
	return j.eras.lead(&x, &m) == 0
}

func (j *Judge) anySuspectLives() bool {
	return len(j.markers) > 0 && slices.ContainsFunc(j.live, func(i int32) bool { return j.entries[i].suspect })
}

// keepMarkersLive puts the markers beside a live suspect, so that a row shows it to be one.
func (j *Judge) keepMarkersLive() {
	for _, i := range j.markers {
		if at, has := slices.BinarySearch(j.live, i); !has {
			j.live = slices.Insert(j.live, at, i)
		}
	}
}

// doubtSuspects judges the fact again with the suspects at their least help: only those more cautious than its value stand.
// They answer nothing, and hold as if they read later than what replaced them.
func (j *Judge) doubtSuspects() {
	now, then := markerRule{&j.now}, &j.then
	live, rest, saved := j.live, make([]int32, 0, len(j.live)), map[int32]entry{}
	for _, i := range live {
		if e := &j.entries[i]; e.suspect {
			if now.flagUnanswered(i); !now.exceeds(j.claims[i].Value) {
				continue
			}
			saved[i] = *e
			e.earliest, e.doubt = noEarliest, ReadsLater
		}
		rest = append(rest, i)
	}
	j.live = rest
	then.begin(&j.fact, j.policy.terms)
	j.evaluateAgain(false)
	j.live = live
	for _, i := range rest {
		if was, changed := saved[i]; changed {
			j.entries[i] = was
		}
		if in := &then.inputs[i]; in.Role.Counted() || in.Flags&Unanswered != 0 {
			now.flagUnanswered(i)
		}
	}
	if hidden := now.reasons == 0 && then.reasons&(ReasonLapsed|ReasonRevoked|ReasonOverdrawn) != 0; hidden || now.exceeds(then.shown.Value) {
		now.reasons, now.danger = now.reasons|ReasonLapsed, now.danger || hidden || then.shown.Sense == treaty.Hazard
	}
}

// exceeds reports whether a value is more cautious than the one shown, and does not agree with it.
func (h markerRule) exceeds(v record.Value) bool {
	said := h.rule.Read(v)
	return said.Compare(&h.shown) < 0 && !h.rule.Agrees(&said, &h.shown)
}
