package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/memnet"
)

func TestABarrierMeetsAMajorityOrFails(t *testing.T) {
	for story, c := range map[string]struct {
		cuts   [2]memnet.Cut // between the reader and each of the others
		passes bool
	}{
		"with both":               {[2]memnet.Cut{memnet.Whole, memnet.Whole}, true},
		"with the first refusing": {[2]memnet.Cut{memnet.Reset, memnet.Whole}, true},
		"with the first silent":   {[2]memnet.Cut{memnet.Silent, memnet.Whole}, true},
		"with the second silent":  {[2]memnet.Cut{memnet.Whole, memnet.Silent}, true},
		"with neither":            {[2]memnet.Cut{memnet.Silent, memnet.Reset}, false},
	} {
		t.Run(story, func(t *testing.T) {
			inWorld(t, func(w *world) {
				n := w.found("norvale", 3)
				w.boot()
				reader, p := n.stores[2], record.PartitionOf("bridge/1")
				n.isolate(reader, memnet.Reset)
				n.save(n.report("crew", 2, "bridge/1", "closed"))
				for i, cut := range c.cuts {
					w.sever(reader, n.stores[i], cut)
				}
				began := time.Now()
				err := reader.Store.MeetMajority(w.Context(), p)
				held, _ := reader.Store.HomeBlocks(p)
				if (err == nil) != c.passes || (len(held) > 0) != c.passes || time.Since(began) > 3*time.Second {
					w.Errorf("after %s it gives %v, and the store holds %v", time.Since(began), err, held)
				}
			})
		})
	}
}
