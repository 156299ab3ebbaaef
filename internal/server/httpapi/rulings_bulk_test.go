package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestBulkRulings(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale", "tessaly", "ostia")
	c := court{Lab: l, home: l.Reporter("norvale", "crew", "Roads"), abroad: l.Reporter("tessaly", "patrol", "Police")}
	c.chief = c.member(t, "chief", 0)
	say := func(r *labtest.Reporter, value string, things ...string) {
		for _, thing := range things {
			r.Say(client.Observation{Thing: thing, Value: client.Text(value), Note: "it is " + value, HomeOnly: thing == "bridge/secret" && r == c.home})
		}
	}
	things := []string{"bridge/1", "bridge/changes", "bridge/secret", "shelter/1", "line/1"}
	say(c.home, "closed", things[:4]...)
	say(c.abroad, "open", things[:4]...)
	say(c.home, "down", "line/1")
	say(c.abroad, "de-energized", "line/1")
	say(c.abroad, "open", "bridge/open", "bridge/ruled")
	l.Settle()

	// send checks that each result begins as wanted, and returns the entries of those with no error.
	send := func(b client.Bulk, wants ...string) (entries []client.BulkEntry, results []client.BulkResult) {
		t.Helper()
		b.Reason = "until inspected"
		results, err := c.chief.RuleBulk(t.Context(), b)
		must(t, err)
		for i, r := range results {
			got := r.Error
			if r.After != nil {
				entries, got = append(entries, r.BulkEntry), fmt.Sprint(r.After.Value, " ", r.After.Status)
			}
			if !strings.HasPrefix(got, wants[i]) {
				t.Errorf("%s gives %q, want %q", r.Thing, got, wants[i])
			}
		}
		return entries, results
	}
	entries := func(value *client.Value, things ...string) (all []client.BulkEntry) {
		for _, thing := range things {
			all = append(all, client.BulkEntry{Thing: thing, Attribute: "status", Value: value})
		}
		return all
	}
	const settled, contested = "closed settled", "closed contested"
	send(client.Bulk{Rulings: entries(new(client.Text("open")), "bridge/1")}, "seen: is required")
	_, shown := send(client.Bulk{Rulings: entries(new(client.Text("open")), "bridge/1"), DryRun: true}, "open settled")
	if first := shown[0].Before.Inputs[0]; shown[0].Notes[first.ID.String()] != "it is closed" {
		t.Errorf("the preview of an all-clear begins with %+v, and has the notes %v", first, shown[0].Notes)
	}
	plan, _ := send(client.Bulk{Rulings: entries(nil, append(things, "bridge/open", "bridge/404", "bridge/1")...), DryRun: true},
		settled, settled, settled, contested, "the treaty lets only tessaly", "its most cautious value is an all-clear", "nothing has been reported", "an earlier entry")

	say(c.home, "restricted", "bridge/changes")
	_, first := send(client.Bulk{Rulings: plan}, settled, "seen: the fact's inputs have changed", settled, contested)
	if _, again := send(client.Bulk{Rulings: plan}, settled, "seen: ", settled, contested); again[0].After.ID != first[0].After.ID {
		t.Error("a retry made another ruling")
	}
	l.Settle()
	mine := func(reader *client.Client) *client.Queue {
		q, err := reader.Queue(t.Context(), client.Param("mine", "true"), client.Param("kind", "shelter,line"))
		must(t, err)
		return q
	}
	if q := mine(c.chief); q.Total != 0 || q.Hidden != (answer.Hidden{NoMandate: 1, Awaiting: 1}) {
		t.Errorf("Norvale's queue is %+v", q)
	}
	if q := mine(l.Operator("ostia")); q.Total != 1 || fmt.Sprint(q.Facts[0].Pending) != "ruled closed by norvale, and awaits tessaly and ostia" || q.Reasons["pending-ruling"] != 1 {
		t.Errorf("Ostia's queue is %+v", q)
	}
	for range 2 {
		send(client.Bulk{Rulings: plan, Undo: true}, contested, "your last word", contested, contested)
	}
	l.Settle()
	if fact, err := l.Operator("ostia").Fact(t.Context(), "bridge/1", "status"); err != nil || fact.Status != "contested" || slices.ContainsFunc(fact.Inputs, func(in client.Input) bool { return in.Seq > 2 && in.Ruling != nil }) {
		t.Errorf("after the undoing, Ostia has %+v, %v", fact, err)
	}

	_, err := c.chief.Rule(t.Context(), client.Decision{Thing: "bridge/ruled", Attribute: "status", Value: new(client.Text("closed")), Reason: "scour"})
	must(t, err)
	plan, _ = send(client.Bulk{Rulings: entries(nil, "bridge/ruled"), DryRun: true}, settled)
	send(client.Bulk{Rulings: plan}, settled)
	send(client.Bulk{Rulings: plan, Undo: true}, "that would take back your earlier ruling too")

	say(c.home, "open", "bridge/one-a")
	say(c.abroad, "closed", "bridge/one-b")
	l.Settle()
	token, err := l.Operator("tessaly").Enrol(t.Context(), client.Enrolment{Name: "duty", Role: "officer", Authority: "Grid", Level: l.Networks["tessaly"].Levels[len(l.Networks["tessaly"].Levels)-1]})
	must(t, err)
	for _, officer := range []*client.Client{c.chief, l.Operator("tessaly").As(token)} {
		_, err := officer.Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/one-a", "bridge/one-b"}}})
		must(t, err)
	}
	l.Settle()
	for filter, want := range map[[2]string]int64{{"kind", "bridge"}: 4, {"thing", "bridge/one-a"}: 1, {"thing", "bridge/one-b"}: 1} {
		if q, err := c.chief.Queue(t.Context(), client.Param(filter[0], filter[1])); err != nil || q.Total != want {
			t.Errorf("with a linked pair, the queue of %v is %+v, %v", filter, q, err)
		}
	}
	if totals, err := c.chief.Totals(t.Context(), client.Param("kind", "bridge")); err != nil || totals.All.Things() != 6 {
		t.Errorf("five bridges and a linked pair make %+v, %v", totals, err)
	}
	for _, id := range []string{"bridge/one-a", "bridge/one-b"} {
		plan, shown = send(client.Bulk{Rulings: entries(new(client.Text("open")), id), DryRun: true}, "open settled")
		if note := shown[0].Notes[shown[0].Before.Inputs[0].ID.String()]; note != "it is closed" {
			t.Errorf("under %s the closure has the note %q", id, note)
		}
		send(client.Bulk{Rulings: plan}, "open settled")
		send(client.Bulk{Rulings: plan, Undo: true}, contested)
	}

	say(c.home, "closed", "bridge/late")
	plan, _ = send(client.Bulk{Rulings: entries(nil, "bridge/late"), DryRun: true}, settled)
	_, first = send(client.Bulk{Rulings: plan, RequestID: "first"}, settled)
	rule(t, c.chief, c.seen(t, "bridge/late", "open"), "by a ruling")
	if _, late := send(client.Bulk{Rulings: plan, RequestID: "first"}, "open settled"); late[0].After.ID != first[0].After.ID {
		t.Error("a late try with the same id made another ruling")
	}

	say(c.home, "closed", "bridge/undone")
	plan, _ = send(client.Bulk{Rulings: entries(nil, "bridge/undone"), DryRun: true}, settled)
	send(client.Bulk{Rulings: plan}, settled)
	undoing := client.Bulk{Rulings: plan, Undo: true, RequestID: "undoing"}
	_, first = send(undoing, settled)
	unsent, _ := send(client.Bulk{Rulings: entries(nil, "bridge/undone"), DryRun: true}, settled)
	send(client.Bulk{Rulings: unsent, Undo: true}, "your last word")
	send(client.Bulk{Rulings: unsent}, settled)
	if _, late := send(undoing, settled); late[0].After == nil || late[0].After.ID != first[0].After.ID {
		t.Error("a late try of an undoing was not answered as the first was")
	}

	send(client.Bulk{Rulings: entries(nil, "bridge/one-b", "bridge/one-a"), DryRun: true}, settled, "an earlier entry")
	c.home.Say(client.Observation{Thing: "road/dry", Attribute: "water_depth_cm", Value: client.Text("0")})
	send(client.Bulk{Rulings: []client.BulkEntry{{Thing: "road/dry", Attribute: "water_depth_cm"}}, DryRun: true}, "its most cautious value is an all-clear")
}
