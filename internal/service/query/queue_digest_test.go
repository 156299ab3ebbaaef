package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/service/query"
)

// A ruling on many entries is held to the digests that the queue showed, so each must be its fact's own, for twins too.
func TestEachEntryOfTheQueueHasItsFactsDigest(t *testing.T) {
	withNetwork(t, func(n *network) {
		rng, reader, entries := rand.New(rand.NewPCG(1, 4)), n.Stores[0].API.Reader, 0
		for range 8 {
			for range 12 {
				thing := fmt.Sprint([]string{"road/a", "road/A", "bridge/"}[rng.IntN(3)], rng.IntN(4))
				n.save(n.report(fmt.Sprint("crew-", rng.IntN(3)), 2, thing, []string{"open", "closed", "restricted", "collapsed"}[rng.IntN(4)]))
			}
			for _, e := range must(reader.Queue(n.Context(), query.QueueRequest{}))(n).Facts {
				fact := must(reader.Fact(n.Context(), query.FactRequest{Thing: e.Thing, Attribute: e.Attribute}))(n)
				if entries++; e.InputsDigest != fact.InputsDigest || e.Unlisted != fact.Unlisted || e.Unlisted != (e.Value.Text == "collapsed") {
					n.Errorf("the queue has %+v, and by itself it is %+v", e, fact.Verdict)
				}
			}
		}
		if entries < 20 {
			n.Errorf("only %d entries were checked", entries)
		}
	})
}
