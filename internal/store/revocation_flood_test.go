package store_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/memnet"
)

func TestManyRevocationsHoldUpNoClosureOnAThinLink(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 10 * time.Millisecond, BytesPerSecond: 200_000 / 8, Fair: true}
		n, origin := w.pair(3)
		w.await(time.Minute, n.imported(origin, time.Time{}))
		w.cut(origin, n, memnet.Reset)
		var revocations []metadata.Document
		var size int64
		for i := range 1500 {
			revocations = append(revocations, metadata.NewRevocation(origin.identity(), fmt.Sprint("tablet ", i)))
			size += int64(len(revocations[i]))
		}
		origin.publish(revocations...)
		origin.save(origin.report("crew", 2, "bridge/1", "closed"))
		time.Sleep(10 * time.Second)
		before, start := w.net.Bytes(origin.gateway.name, n.gateway.name), time.Now()
		w.cut(origin, n, memnet.Whole)
		w.await(5*time.Minute, func() error {
			if !n.stores[0].Store.HasImported("bridge/1") {
				return errors.New("the closure has yet to cross")
			}
			return nil
		})
		if sent := w.net.Bytes(origin.gateway.name, n.gateway.name) - before; sent > size*5/2 {
			w.Errorf("%d bytes crossed for %d of revocations", sent, size)
		}
		waited := time.Since(start)
		knownissue.Shows(w.T, "closure-waits-for-revocations", waited > 15*time.Second, "it crossed after %v", waited)
	})
}
