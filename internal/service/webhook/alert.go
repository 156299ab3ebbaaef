package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

// A hook may watch the hazards, or the overdue facts, in place of the queue. Its account is kept in the same way.

// watch returns what a hook watches, or false for the queue.
func (h hook) watch() (query.Watch, bool) {
	w := query.Watch{Filter: query.Filter{Kind: h.Kind, Area: h.Area, MayBeHazard: h.On == apitypes.OnHazard}, HomeOnly: h.HomeOnly}
	if h.On == apitypes.OnOverdue {
		w.Overdue = "true"
	}
	return w, h.On != ""
}

func (h hook) checkWatch() error {
	const longest = 2048
	switch {
	case h.On != "" && h.On != apitypes.OnHazard && h.On != apitypes.OnOverdue:
		return fmt.Errorf("on: want %s, %s or %s; a hook on hazards also tells of those that end", apitypes.OnQueue, apitypes.OnHazard, apitypes.OnOverdue)
	case h.On == "" && h.Kind+h.Area != "":
		return errors.New("on: kind and area choose among hazards or overdue facts, so say which")
	case len(h.Kind)+len(h.Area) > longest:
		return fmt.Errorf("area: with kind, may have %d bytes", longest)
	}
	return nil
}

// alert is escalation for a watch. It also returns what some of its facts had said at a time when they were no news.
func (s *Service) alert(ctx context.Context, h hook, n *news, head answer.Notice, quiet time.Time) (*answer.Alert, map[answer.CaseID]answer.State, error) {
	w, _ := h.watch()
	found, err := s.reader.WatchedFacts(ctx, w, query.CasesRequest{Open: n.describe, Closed: n.resolve, HomeOnly: h.HomeOnly})
	if err != nil {
		return nil, nil, err
	}
	a := n.alertOf(found, head, h.On)
	facts := slices.Concat(a.Began, a.Ended[:min(len(a.Ended), maxCases)])
	keys := make([]answer.Key, len(facts))
	for i := range facts {
		keys[i] = facts[i].Key
	}
	earlier := map[answer.CaseID]answer.State{}
	if now, timed := s.store.Keeper.ExactEstimate(); timed && !quiet.IsZero() && h.On == apitypes.OnHazard {
		// A hazard must not wait for a past that cannot be read.
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		states, err := s.reader.StatesBefore(ctx, now.Label().Add(-time.Since(quiet)), keys, h.HomeOnly)
		for _, f := range facts {
			if was, known := states[f.Key]; err == nil && known && (was.Hazard != f.Hazard || f.Unlisted && was.Value != f.Value) {
				was.Value = shortened(was.Value)
				earlier[f.CaseID()] = was
			}
		}
	}
	return a, earlier, nil
}

// alertOf fits the news of a watch to its facts, which were read after the look. One that is no longer
// as the look found it stays in the account as it was, so that a later message owes whatever becomes of it.
func (n *news) alertOf(found query.WatchedFacts, head answer.Notice, on string) *answer.Alert {
	slices.SortFunc(found.Facts, func(a, b query.WatchedFact) int {
		return cmp.Or(b.Watched.Rank-a.Watched.Rank, cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
	})
	a := &answer.Alert{On: on, Began: []answer.Summary{}, Ended: []answer.Summary{}, Warnings: found.Warnings, Freshness: found.Freshness}
	var raised []answer.Summary
	overtaken, untold := map[answer.CaseID]bool{}, map[answer.CaseID]bool{}
	for _, f := range found.Facts {
		id, s := cmp.Or(f.Watched.ID, f.CaseID()), asSent(f.Summary)
		if on == apitypes.OnOverdue {
			s.Overdue = f.Overdue
		}
		switch {
		case n.describe[id]:
			a.Began, raised = append(a.Began, s), append(raised, answer.Summary{Key: f.Key, Rank: query.WatchedRank(on == apitypes.OnHazard, f.Hazard)})
		case f.Watched.Rank == 0 && f.Watched.Withheld && !n.countedOut[id]:
			untold[id] = true
		case !n.outside[id] && f.Watched.Rank == 0 && !f.Watched.Withheld:
			a.Ended = append(a.Ended, s)
		case n.outside[id] && f.Watched.Aside == query.AsideOutside && !f.Watched.Withheld:
			s.Qualify(answer.Outside)
			a.Outside = append(a.Outside, s)
		default:
			if overtaken[id] = true; f.Watched.Rank > 0 && f.Watched.Aside == 0 {
				n.open++
			}
		}
	}
	n.describedAs(raised)
	n.retract(overtaken)
	n.keepAside(untold)
	head.Type = answer.AlertType
	a.Notice, a.Linked, a.Moved = n.counted(head), n.linked, n.moved
	return a
}

// withEarlier returns an alert as it is sent.
func withEarlier(a answer.Alert, earlier map[answer.CaseID]answer.State) *answer.Alert {
	a.Began, a.Ended = slices.Clone(a.Began), slices.Clone(a.Ended)
	for _, list := range [][]answer.Summary{a.Began, a.Ended} {
		for i := range list {
			if was, known := earlier[list[i].CaseID()]; known {
				list[i].Before = &was
			}
		}
	}
	a.Text = textOfAlert(&a)
	return &a
}

func textOfAlert(a *answer.Alert) string { return outlineOfAlert(a).text() }

func outlineOfAlert(a *answer.Alert) outline {
	const hazardBegan, hazardEnded = "Hazard: ", "Hazard ended: "
	counts, began, ended := "Entente, %s: hazards begun %d, ended %d, standing %d.", hazardBegan, hazardEnded
	if a.On == apitypes.OnOverdue {
		counts, began, ended = "Entente, %s: %d fell due, %d reported again, %d overdue.", "Overdue: ", "Reported again: "
	}
	var lines []line
	for i, list := range [][]answer.Summary{a.Began, a.Ended, a.Outside} {
		for _, f := range list[:min(len(list), maxNamed)] {
			lead := []string{began, ended, "Now outside your area: "}[i]
			switch {
			case f.InputCount == 0:
				lead = "No report is left under this id: "
			case lead == hazardBegan && !f.Hazard:
				lead = "Possible hazard: "
			case lead == hazardEnded && (f.Rank > 0 || f.Value.Kind >= record.Withdrawn):
				lead = "No longer shown as a hazard, and not known to be safe: "
			}
			lines = append(lines, line{lead, f, f.Rank > 0})
		}
	}
	if a.Moved > 0 {
		counts += fmt.Sprintf(" Now outside your area: %d.", a.Moved)
	}
	if a.Linked > 0 {
		counts += fmt.Sprintf(" Now counted under another id: %d.", a.Linked)
	}
	o := framed(&a.Notice, counts, lines, a.Moved)
	o.after = append(o.after, a.Warnings...)
	return o
}
