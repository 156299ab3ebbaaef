// Command latest-first measures what it costs to send each source's latest claim
// on each fact in a block of its own, ahead of the rest of the history.
package main

import (
	"flag"
	"fmt"
	"slices"

	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

func main() {
	variant := storm.Reference
	flag.Func("workload", "a variant of the storm", func(s string) error { return variant.UnmarshalText([]byte(s)) })
	partitions := flag.Int("partitions", 8, "how many of the 256")
	flag.Parse()

	var records, claims, whole, first, second int
	for _, log := range trial.Logs(variant, 0, *partitions) {
		sorted := trial.Sorted(log)
		latest, history := split(sorted)
		records, claims = records+len(sorted), claims+len(latest)
		whole, first, second = whole+len(column.Encode(sorted)), first+len(column.Encode(latest)), second+len(column.Encode(history))
	}
	each := func(bytes int) float64 { return float64(bytes) / float64(records) }
	fmt.Printf("%s: %d records, %.0f%% of them latest\n", variant, records, 100*each(claims))
	fmt.Printf("one block %.2f B a record; latest %.2f + history %.2f = %.2f\n", each(whole), each(first), each(second), each(first+second))
	fmt.Printf("the picture comes %.2f times as soon, for %.1f%% more bytes\n",
		float64(whole)/float64(first), 100*(float64(first+second)/float64(whole)-1))
}

// split separates the records that a verdict can depend on: the last first-hand
// report of each source on each fact, and every telling of a bulletin.
func split(sorted []record.Record) (latest, history []record.Record) {
	var newer *record.Record
	for i := len(sorted) - 1; i >= 0; i-- {
		switch r := &sorted[i]; {
		case r.Extra != nil && r.Extra.Bulletin != "":
			latest = append(latest, *r)
		case newer != nil && newer.Thing == r.Thing && newer.Attribute == r.Attribute && newer.Teller == r.Teller:
			history = append(history, *r)
		default:
			latest, newer = append(latest, *r), r
		}
	}
	slices.Reverse(latest)
	slices.Reverse(history)
	return latest, history
}
