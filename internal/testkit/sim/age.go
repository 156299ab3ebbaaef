package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// ageSlack allows for the grain, and for how far two networks' clocks can be known to agree.
const ageSlack = 5 * time.Minute

// exampleTreaty has the values of every treaty in a story.
var exampleTreaty, _ = treaty.Parse(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "a"}}))

var ageSentence = regexp.MustCompile(` It (is overdue:|was due to end).*`)

// ageless checks by true time whether a verdict should be overdue. It returns the verdict
// as it would be if it were not, for comparing with others. The caller holds h.mu.
func (h *history) ageless(what string, n *network, began time.Duration, v answer.Verdict) answer.Verdict {
	freshFor := 7 * 24 * time.Hour // as in the example treaty
	if strings.HasPrefix(v.Thing, "road/") {
		freshFor = 12 * time.Hour
	}
	dueByWait := func(r *report) bool {
		wait := r.wait
		if r.saved == never {
			wait = h.longestWait(r)
		}
		return wait > 0 && h.w.now()+ageSlack > r.made.from-wait+freshFor
	}
	var supported, mayBeFresh, mayBeDue, mayBeUntimed bool
	for _, in := range v.Inputs {
		if in.Role != "supports" {
			continue
		}
		made := h.w.now()
		if r := h.byKey[key{in.Network, in.Source, in.Boot, in.Seq}]; r != nil && in.Earliest != nil {
			made, mayBeDue = r.made.to, mayBeDue || h.mayHaveComeAgain(r)
		} else if r != nil { // it counts from its arrival, less its wait
			made, mayBeDue = min(made, r.saved)-r.wait, mayBeDue || dueByWait(r) || h.mayHaveComeAgain(r)
		} else if in.Earliest == nil { // a summary gives no number
			mayBeDue = mayBeDue || slices.ContainsFunc(h.reports, func(r *report) bool {
				return r.network == in.Network && r.source == in.Source && r.Thing == v.Thing && r.Attribute == v.Attribute && (dueByWait(r) || in.Value != nil && r.Value == *in.Value && h.mayHaveComeAgain(r))
			})
		}
		supported, mayBeFresh = true, mayBeFresh || began < made+freshFor+ageSlack
		if v.Due != nil {
			notYet, known := h.surelyBefore(point{in.Network, in.Era, *v.Due}, h.w.now())
			mayBeDue = mayBeDue || h.w.now()+ageSlack > freshFor && (!known || notYet < h.w.now()+ageSlack)
		}
		mayBeUntimed = mayBeUntimed || in.Network != n.name || h.hasChangedEra(n)
	}
	untimed := strings.Contains(v.Sentence, "no clock can tell")
	if supported != (v.Due != nil) || v.Overdue && (v.Clear || untimed && !mayBeUntimed || !untimed && !mayBeDue) || !v.Overdue && supported && !mayBeFresh {
		h.breach("P4", "%s: is due at %v, overdue %t and clear %t, which its inputs' true times do not bear out: %s", what, v.Due, v.Overdue, v.Clear, v.Sentence)
	}
	if sentence, was := strings.CutSuffix(v.Sentence, answer.OtherPolicyNote); was { // one store may have fetched the summary again, and another not yet
		if v.Clear || !v.FromSummary {
			h.breach("P4", "%s: is clear %t, and from a summary %t: %s", what, v.Clear, v.FromSummary, v.Sentence)
		}
		if !h.hasSeenTwoPolicies() {
			h.breach("P4", "%s: speaks of another policy, though there has been only one: %s", what, v.Sentence)
		}
		v.Sentence, v.Clear = sentence, true
	}
	if v.Overdue {
		v.Overdue, v.Sentence = false, ageSentence.ReplaceAllString(v.Sentence, "")
		v.Clear = v.Status == "settled" && v.Rank == 0 && exampleTreaty.Rule(record.KindOf(v.Thing), v.Attribute).AllClear(v.Value)
	}
	return v
}

// hasSeenTwoPolicies reports whether facts have been read under several. The last may be at a store that has not been read since. The caller holds h.mu.
func (h *history) hasSeenTwoPolicies() bool {
	versions := map[string]bool{}
	for _, g := range h.glimpses {
		versions[g.policy] = true
	}
	for _, n := range h.w.networks {
		for _, m := range n.allStores() {
			if running := m.running(); running != nil && running.Keeper != nil && running.Store.Ready() {
				versions[running.Board.State().PolicyVersion(running.Keeper.Order())] = true
			}
		}
	}
	return len(versions) > 1
}

// longestWait returns the most that a store can so far have had cause to age a report by. The caller holds h.mu.
func (h *history) longestWait(r *report) time.Duration {
	d := r.device
	strayed := d.clock.hasStrayed()
	if strayed-r.strayed > time.Minute || r.boot != fmt.Sprint(d.boots.Load()) || h.hasChangedEra(d.network) {
		return record.UnknownWait // its clock was set or it rebooted while it held the report, or its token may be from before a gap
	}
	return (h.w.now()-r.made.from+strayed)*21/20 + ageSlack // a clock may gain 2%, and a store allows as much again
}

// mayHaveComeAgain reports whether a warning or a restriction was being sent as its network began an era, and so may have a copy in each.
// By step 2 of the rule it has an unknown wait wherever nothing relates the two. The caller holds h.mu.
func (h *history) mayHaveComeAgain(r *report) bool {
	bySaving := r.erasBySaving
	if r.saved == never {
		bySaving = h.countEras(r.device.network)
	}
	return r.Attribute == "status" && r.Value != client.Text("open") && bySaving > r.erasByMaking
}

// hasChangedEra reports whether a network has had several. The caller holds h.mu.
func (h *history) hasChangedEra(n *network) bool { return h.countEras(n) > 1 }

// countEras returns how many a network has had. The last may have begun since the last poll. The caller holds h.mu.
func (h *history) countEras(n *network) int {
	eras := map[record.Era]bool{}
	for era := range h.eras {
		if era.Network == n.name {
			eras[era.Era] = true
		}
	}
	for _, m := range n.allStores() {
		if running := m.running(); running != nil && running.Keeper != nil {
			if era := running.Keeper.Stats().Era; era != 0 {
				eras[era] = true
			}
		}
	}
	return len(eras)
}
