package capimport_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/capimport"
)

func TestAMissingMessageHoldsBackOnlyTheEndingsThatItMayConcern(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	warning := capalert.Message{Sender: "w", Identifier: "1", Sent: now.Add(-time.Hour), Actual: true}
	cancel, lapsed := capalert.Message{Sender: "w", Identifier: "2", Sent: now, Actual: true, Cancels: true, References: []string{"1"}}, warning
	lapsed.Expires = now.Add(-time.Minute)
	for missing, holds := range map[capalert.Missing]bool{
		{}: true, {Sender: "w", Sent: now}: true, {Sender: "x"}: false, {Test: true}: false, {Sent: now.Add(-2 * time.Hour)}: false,
		{Sent: warning.Sent, Behind: true}: false, {Sent: now, Behind: true}: true,
	} {
		for _, messages := range [][]capalert.Message{{warning, cancel}, {lapsed}} {
			plan, err := new(capimport.Loader).Plan(t.Context(), messages, now, now, missing)
			if stands := slices.ContainsFunc(plan, func(o client.Observation) bool { return o.Value.Text == "unsafe" }); err != nil || stands != holds {
				t.Errorf("beside %+v, the plan is %+v, %v", missing, plan, err)
			}
		}
	}
}

func TestACancelThatWasHeldBackOutlastsItsEntry(t *testing.T) {
	now, loader := time.Unix(1_800_000_000, 0), capimport.Loader{}
	cancel := capalert.Message{Sender: "w", Identifier: "2", Sent: now, Actual: true, Cancels: true, References: []string{"1"}}
	held, err := loader.Plan(t.Context(), []capalert.Message{cancel}, now, now, capalert.Missing{})
	if err != nil || len(held) > 0 {
		t.Fatalf("beside a missing message, the plan is %+v, %v", held, err)
	}
	if plan, err := loader.Plan(t.Context(), nil, now, now); err != nil || len(plan) != 1 {
		t.Errorf("the next plan is %+v, %v", plan, err)
	}
}

func TestEachPollGoesByWhatTheNetworkHolds(t *testing.T) {
	l := labtest.Start(t, 1, 1, "norvale")
	now, loader := time.Now(), capimport.Loader{Issuer: "urn:bulletin:"}
	first := capalert.Message{Sender: "w", Identifier: "1", Sent: now.Add(-2 * time.Hour), Expires: now.Add(time.Hour), Actual: true, Public: true}
	poll := func(at time.Time, messages ...capalert.Message) int {
		plan, err := loader.Plan(t.Context(), messages, at, at)
		if err != nil || loader.Send(t.Context(), plan) != nil {
			t.Fatal(err)
		}
		return len(plan)
	}
	for _, name := range []string{"before", "after"} { // a source that has said nothing is as one whose reports were lost
		if loader.Source = l.Reporter("norvale", name, "EOC").Client; poll(now, first) == 0 {
			t.Errorf("%s the loss, it sends nothing", name)
		}
	}
	endless := first
	endless.Sent, endless.Expires = now.Add(-time.Hour), time.Time{}
	if poll(now, endless); poll(now.Add(2*time.Hour)) > 0 {
		t.Error("an update with no end has expired by that of its identifier's last")
	}
}
