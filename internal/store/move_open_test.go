package store_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
)

// The two may only be cut off, and they are a majority. 'node move' is the operator's word that they are gone.
func TestDrainingAndRestoringNeedsNoMachineForStoresThatAreGone(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 3)
		w.boot()
		n.populate(20)
		file, gone := n.backup(), n.stores[1:]
		gone[0].stop()
		gone[1].stop()
		n.stores = n.stores[:1]
		for _, m := range n.add(2, gone[0].name, gone[1].name) {
			n.install(m)
		}
		time.Sleep(20 * time.Second)
		_, err := n.at(n.stores[0]).Restore(w.Context(), bytes.NewReader(file))
		knownissue.Shows(w.T, "gone-stores-need-machines", err != nil && strings.Contains(err.Error(), "entente node move"), "a restore gives %v", err)
	})
}
