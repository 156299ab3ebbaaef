package store_test

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
)

func TestASyncAtALoneFormerMachineSucceeds(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		old := slices.Clone(n.stores)
		before := n.moveWhileOff(old...)
		n.gateway.stop() // which would tell it
		n.must(n.operator.Add(metadata.NewTokenRevocation(n.operator.Root, "clerk")))
		n.sync()
		n.launch(old[0], before)
		defer old[0].stop()
		time.Sleep(6 * time.Second)
		w.must(admin.Publish(w.Context(), n.client(n.operator.OperatorToken(), old[0]), n.operator.State.Documents()))
	})
}
