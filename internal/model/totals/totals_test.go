package totals_test

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/totals"
	"example.org/entente/internal/model/treaty"
)

func TestOnlySettledFactsLeaveAThingOutOrCountItAsSettled(t *testing.T) {
	t.Parallel()
	question, err := totals.NewQuestion("beds", []string{"Status: open"})
	if err != nil {
		t.Fatal(err)
	}
	status := func(value string, class totals.Class) totals.Fact {
		return totals.Fact{Attribute: "status", Value: record.TextValue(value), Class: class}
	}
	var group totals.Group
	thing := totals.NewThing(question, func(string, string) *treaty.Rule { return new(treaty.Rule) })
	for n, fact := range []totals.Fact{status("open", totals.Settled), status("closed", totals.Settled), status("closed", totals.Contested), {Attribute: "name"}} {
		thing.Begin(fmt.Sprint("shelter/", n))
		thing.Add(totals.Fact{Attribute: "beds", Value: record.Value{Kind: record.Number, Mant: 1, Exp: int16(n)}})
		if thing.Add(fact); thing.Counts() {
			group.Count(thing)
		}
	}
	for class, want := range map[totals.Class]float64{totals.Settled: 1, totals.Overdue: 0, totals.Contested: 100, totals.Unknown: 1000} {
		if got := group[class].Sum(); got != want {
			t.Errorf("class %d has %v beds, want %v", class, got, want)
		}
	}
}
