package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.org/entente/client"
)

func TestReadsGoOnPastADiskThatHangsWhileNobodyWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(500)
		time.Sleep(10 * time.Second) // for packing
		hung := n.stores[1]
		hung.disk.PauseReads(true)
		defer hung.disk.PauseReads(false)
		for _, at := range []*machine{n.stores[4], hung} {
			for i := 0; i < 60; i += 2 {
				ctx, cancel := context.WithTimeout(w.Context(), 8*time.Second)
				err := n.client(n.operator.OperatorToken(), at).Observations(ctx, func(*client.Saved) error { return nil }, client.About(fmt.Sprint("road/", i)), client.Stale())
				cancel()
				w.must(err)
			}
		}
		w.must(n.alarmed("does not answer, so its peers do its work")())
	})
}
