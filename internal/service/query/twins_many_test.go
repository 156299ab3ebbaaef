package query_test

import (
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

// An index looks up the twins of a few new names one by one, and after many reads all its keys again.
func TestTwinsAreFoundHoweverManyOddNamesComeAtOnce(t *testing.T) {
	withNetwork(t, func(n *network) {
		next := 0
		for _, count := range []int{4, 400, 4} {
			var plain, odd []record.Record
			for ; len(odd) < count; next++ {
				if name := fmt.Sprint("road/a", next); record.PartitionOf(name) == 0 {
					if len(odd)%2 == 0 {
						plain = append(plain, n.report("first", 2, name, "closed"))
					}
					odd = append(odd, n.report("second", 2, strings.Replace(name, "/a", "/A", 1), "open"))
				}
			}
			twinned := func(at int, thing string) bool {
				is, _, err := n.Stores[at].API.Reader.Speller.Twinned(n.Context(), thing, false)
				n.Check(err)
				return is
			}
			n.save(plain...)
			for at := range n.Stores {
				twinned(at, plain[0].Thing) // so that its index has passed the plain names
			}
			n.save(odd...)
			for i := range odd {
				if got := twinned(i%len(n.Stores), odd[i].Thing); got != (i%2 == 0) {
					n.Errorf("of %d, %s is twinned: %t", count, odd[i].Thing, got)
				}
			}
		}
	})
}
