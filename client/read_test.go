package client_test

import (
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestTheQueueHasEveryReason(t *testing.T) {
	l, ctx := labtest.Start(t, 1, 1, "norvale", "tessaly"), t.Context()
	operator, open := l.Operator("norvale"), client.Text("open")
	l.Reporter("norvale", "crew", "Roads").Say(client.Observation{Thing: "road/1", Value: open}, client.Observation{Thing: "road/2", Value: open})
	l.Reporter("norvale", "patrol", "Police").Say(client.Observation{Thing: "road/2", Value: client.Text("closed")})
	// A level that the treaty does not map escalates a fact, and leaves it settled.
	token, err := operator.Enrol(ctx, client.Enrolment{Name: "guest", Authority: "Guild", Level: "wizard", Unmapped: true})
	if err != nil {
		t.Fatal(err)
	}
	unmapped := client.Observation{Seq: 1, Thing: "road/1", Attribute: "status", Value: open}
	if _, err := operator.As(token).Report(ctx, &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{unmapped}}); err != nil {
		t.Fatal(err)
	}

	if page, err := operator.Contested(ctx, client.Param("status", "contested")); err != nil || page.Total != 1 || page.Facts[0].Thing != "road/2" {
		t.Errorf("the contested facts are %+v, %v", page, err)
	}
	if page, err := operator.Contested(ctx); err != nil || page.Total != 2 || page.Facts[1].Status != "settled" || page.Facts[1].Reasons[0] != "unmapped" {
		t.Errorf("the escalated facts are %+v, %v", page, err)
	}
	if status, err := operator.Status(ctx); err != nil || status.Contested != 2 {
		t.Errorf("the status is %+v, %v", status, err)
	}
	if fact, err := operator.Fact(ctx, "road/1", "status", client.Offset(1)); err != nil || len(fact.Inputs) != 1 || fact.Inputs[0].Role != "unmapped" {
		t.Errorf("past its first input, the fact is %+v, %v", fact, err)
	}
}
