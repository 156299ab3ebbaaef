package store_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

func TestABackupOfASummaryThatHasSinceEndedCanBeRestored(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.summarised(func(origin, n *network) {
			n.save(n.report("crew", 3, "bridge/1", "open"))
			origin.save(origin.report("crew", 3, "bridge/1", "closed"))
		})
		file := n.backup()
		w.cut(origin, n, memnet.Reset)
		n.drop(origin, n)
		ended := func() error {
			if n.status().Imports[origin.name].Summary {
				return errors.New("the summary stands")
			}
			return nil
		}
		w.await(2*time.Minute, ended)
		before := n.fact("bridge/1")
		for range 2 {
			_, err := n.api().Restore(w.Context(), bytes.NewReader(file))
			w.must(err)
			w.await(2*time.Minute, ended)
			if fact := n.fact("bridge/1"); !fact.Hazard || fact.InputsDigest != before.InputsDigest {
				w.Errorf("the inputs were %+v, and after a restore are %+v", before.Inputs, fact.Inputs)
			}
		}
	})
}
