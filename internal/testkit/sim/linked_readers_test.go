package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
)

// rows are facts as some answer gave them.
type rows map[answer.Key]answer.Summary

func rowsOf(facts []answer.Summary) rows {
	all := rows{}
	for _, f := range facts {
		all[f.Key] = f
	}
	return all
}

func (all rows) only(wanted func(answer.Summary) bool) rows {
	some := maps.Clone(all)
	maps.DeleteFunc(some, func(_ answer.Key, f answer.Summary) bool { return !wanted(f) })
	return some
}

func (all rows) String() (lines string) {
	for _, f := range all {
		lines += "\n\t" + text(f)
	}
	return lines
}

func isHazard(f answer.Summary) bool { return f.Hazard }

func mayBeHazard(f answer.Summary) bool { return f.Hazard || f.Unlisted }

func isHomeOnly(f answer.Summary) bool { return f.HomeOnly }

// isFirst reports whether a row is that under which its thing is counted.
func isFirst(f answer.Summary) bool { return len(f.SameAs) == 0 || f.Thing < slices.Min(f.SameAs) }

func isQueued(f answer.Summary) bool { return f.Rank > 0 && isFirst(f) }

func text(f answer.Summary) string {
	f.Name, f.Geometry, f.Before, f.Again = "", "", nil, false // which only some routes give
	b, _ := json.Marshal(f)
	return string(b)
}

// differs describes a row that two answers do not share, or returns "". What is overdue goes by each store's own knowledge of the time.
func (all rows) differs(other rows) string {
	keys := slices.Concat(slices.Collect(maps.Keys(all)), slices.Collect(maps.Keys(other)))
	slices.SortFunc(keys, func(a, b answer.Key) int {
		return cmp.Or(cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
	})
	for _, k := range keys {
		a, b := all[k], other[k]
		if a.Overdue != b.Overdue {
			a.Overdue, a.Clear = b.Overdue, b.Clear
		}
		if text(a) != text(b) {
			return fmt.Sprintf("%v is\n\t%s\nand not\n\t%s", k, text(other[k]), text(all[k]))
		}
	}
	return ""
}

var errMoving = errors.New("the picture changed between the answers, or some was unconfirmed")

// compare reads each id by itself, and has every other route agree. It fails only if the stores do not answer, or do not stand still meanwhile.
func (s *linkStory) compare(n *network, stores []*machine, atRest bool) (rows, error) {
	reader := func() *client.Client { return n.reader(oneOf(s.random, stores...)) }
	before, err := reader().Status(s.ctx)
	if err != nil {
		return nil, err
	}
	still := true
	note := func(f answer.Freshness) {
		still = still && !f.Unconfirmed && f.PolicyVersion == before.PolicyVersion && f.OnSummary() == before.OnSummary() &&
			maps.EqualFunc(f.Imports, before.Imports, func(a, b answer.Import) bool { return slices.Equal(a.Partial, b.Partial) })
	}
	note(before.Freshness)
	singles, one := rows{}, reader()
	for _, id := range slices.Concat(s.families...) {
		thing, err := one.Thing(s.ctx, id)
		if client.NotFound(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		note(thing.Freshness)
		for _, f := range thing.Facts {
			singles[f.Key] = f.Summary
		}
	}
	queued := singles.only(isQueued)
	var wrong []string
	for _, route := range []struct {
		name string
		want rows
		read func() (*client.Page, error)
	}{
		{"list", singles, func() (*client.Page, error) { return reader().Facts(s.ctx, client.Limit(1000)) }},
		{"list of hazards", singles.only(isHazard), func() (*client.Page, error) { return reader().Facts(s.ctx, client.Param("hazard", "true")) }},
		{"queue", queued, func() (*client.Page, error) { return reader().Contested(s.ctx) }},
	} {
		page, err := route.read()
		if err != nil {
			return nil, err
		}
		note(page.Freshness)
		if d := route.want.differs(rowsOf(page.Facts)); d != "" || len(page.Facts) != len(route.want) || int(page.Total) != len(route.want) {
			wrong = append(wrong, fmt.Sprintf("in the %s, of %d rows and a total of %d for %d facts, %s", route.name, len(page.Facts), page.Total, len(route.want), d))
		}
	}
	followers := s.follows[n]
	if !atRest {
		followers = followers[:2] // the others are reading
	}
	for _, f := range followers {
		if err := f.catchUp(reader()); err != nil {
			return nil, err
		}
		if note(f.fresh); f.differs(singles) != "" {
			wrong = append(wrong, fmt.Sprintf("in the feed with on=%q, %s", f.on, f.differs(singles)))
		}
	}
	after, err := reader().Status(s.ctx)
	if err != nil {
		return nil, err
	}
	if note(after.Freshness); !still || !showTheSame(before, after) || atRest && before.OnSummary() {
		return nil, errMoving
	}
	// Records may have come during the first status. Its counts leave out what is home-only, as the doubts are that a lost summary leaves.
	if facts := len(singles.only(isFirst)); len(singles.only(isHomeOnly)) == 0 && (int(after.Contested) != len(queued) || int(after.Facts) != facts) {
		wrong = append(wrong, fmt.Sprintf("the status counts %d queued of %d facts, and not %d of %d: %v", after.Contested, after.Facts, len(queued), facts, singles))
	}
	s.compared++
	s.keepsClosures(n.name+"'s single reads", singles)
	for _, what := range wrong {
		s.history.broke("linked", "at %s, %s", n.name, what)
	}
	return singles, nil
}

// A follower keeps the last version of each fact that a feed has sent.
type follower struct {
	story  *linkStory
	name   string
	on     string
	cursor string
	held   rows
	fresh  answer.Freshness
}

func (s *linkStory) newFollowers(n *network) []*follower {
	return []*follower{{story: s, name: n.name + "'s feed", held: rows{}}, {story: s, name: n.name + "'s alerts", on: "hazard,cleared", held: rows{}}}
}

func (f *follower) catchUp(reader *client.Client) error {
	for {
		options := []client.ReadOption{client.Cursor(f.cursor), client.Limit(7)}
		if f.on != "" {
			options = append(options, client.Param("on", f.on))
		}
		page, err := reader.Changes(f.story.ctx, options...)
		if client.StartAgain(err) {
			f.cursor, f.held = "", rows{}
			continue
		} else if err != nil {
			return err
		}
		for _, row := range page.Facts {
			if !row.Hazard && row.Attribute == "status" && slices.Contains(f.story.closed, row.Thing) {
				f.story.history.broke("linked", "%s is sent %s", f.name, text(row))
			}
			if f.held[row.Key] = row; row.Status == "unknown" && row.InputCount == 0 {
				delete(f.held, row.Key)
			}
		}
		if f.cursor, f.fresh = page.Cursor, page.Freshness; !page.More {
			f.story.keepsClosures(f.name, f.held)
			return nil
		}
	}
}

// differs is that of rows. A follower of alerts knows only which facts are hazards.
func (f *follower) differs(singles rows) string {
	if f.on == "" {
		return singles.differs(f.held)
	}
	known := rows{}
	for k := range f.held.only(isHazard) {
		if known[k] = singles[k]; !singles[k].Hazard {
			known[k] = f.held[k]
		}
	}
	return singles.only(isHazard).differs(known)
}

// A receiver takes every network's webhooks, and now and then fails.
type receiver struct {
	w         *world
	unopposed []string

	mu    sync.Mutex
	calls int
	heard map[string]*hookState // by network and hook
}

// A hookState is what one webhook's messages add up to.
type hookState struct {
	ids     map[string]bool
	open    int
	cases   map[string]bool
	hazards map[answer.Key]bool
}

// RoundTrip implements http.RoundTripper.
func (r *receiver) RoundTrip(req *http.Request) (*http.Response, error) {
	defer req.Body.Close()
	var m struct {
		answer.Notice
		Began, Ended, Cases []answer.Summary
		ClosedCases         []string `json:"closed_cases"`
	}
	if err := cmp.Or(req.Context().Err(), json.NewDecoder(req.Body).Decode(&m)); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls++; r.calls%7 == 0 {
		return &http.Response{StatusCode: http.StatusInternalServerError, Body: http.NoBody}, nil
	}
	h := r.state(m.Network, m.Hook)
	if id := req.Header.Get("Webhook-Id"); !h.ids[id] {
		if h.ids[id], h.open = true, m.Open; m.AfterLoss {
			clear(h.cases)
			clear(h.hazards)
		}
		for _, id := range m.ClosedCases {
			delete(h.cases, id)
		}
		for _, f := range m.Ended {
			for _, id := range append(f.SameAs, f.Thing) {
				if delete(h.hazards, answer.Key{Thing: id, Attribute: f.Attribute}); f.Attribute == "status" && slices.Contains(r.unopposed, id) {
					r.w.history.broke("linked", "%s's webhook ends the closure of %s with %s", m.Network, id, text(f))
				}
			}
		}
		for _, f := range m.Cases {
			h.cases[f.Case] = true
		}
		for _, f := range m.Began {
			h.hazards[f.Key] = true
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func (r *receiver) state(network, hook string) *hookState {
	name := network + " " + hook
	if r.heard[name] == nil {
		r.heard[name] = &hookState{ids: map[string]bool{}, cases: map[string]bool{}, hazards: map[answer.Key]bool{}}
	}
	return r.heard[name]
}

// differs says how a network's webhooks have yet to tell what single reads show, or returns "".
func (r *receiver) differs(n *network, singles rows) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	queue, alerts, cases := r.state(n.name, "queue"), r.state(n.name, "hazard"), map[string]bool{}
	for _, f := range singles.only(isQueued) {
		cases[f.Case] = true
	}
	if !maps.Equal(queue.cases, cases) || queue.open != len(cases) {
		return fmt.Sprintf("the webhook has told of %d cases, %v, and the queue is %v", queue.open, queue.cases, cases)
	}
	for k := range alerts.hazards {
		if !mayBeHazard(singles[k]) {
			return fmt.Sprintf("the webhook has not ended %v, which is %s", k, text(singles[k]))
		}
	}
	standing := singles.only(mayBeHazard).only(isFirst)
	for k, f := range standing {
		if !slices.ContainsFunc(append(f.SameAs, f.Thing), func(id string) bool { return alerts.hazards[answer.Key{Thing: id, Attribute: k.Attribute}] }) {
			return "the webhook has not told of " + text(f)
		}
	}
	if alerts.open != len(standing) {
		return fmt.Sprintf("the webhook counts %d hazards, of %d", alerts.open, len(standing))
	}
	return ""
}
