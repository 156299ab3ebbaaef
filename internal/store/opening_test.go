package store_test

import (
	"bytes"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/testkit/memdisk"
)

func TestTheLastBackupsOpeningShowsThatAMoveHadEnded(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 5)
		w.boot()
		n.populate(50)
		var monday, tuesday bytes.Buffer
		w.must(n.api().Backup(w.Context(), &monday))
		images := n.snapshot()
		n.operator.State = n.drainFromFive()
		w.must(n.api().BackupAfter(w.Context(), &tuesday, bytes.NewReader(monday.Bytes()))) // it has no block
		n.startOn(func(i int) *memdisk.Disk { n.stores[i].disk.Restore(images[i]); return n.stores[i].disk })

		opening, err := archive.Opening(bytes.NewReader(tuesday.Bytes()))
		w.must(err)
		for _, file := range [][]byte{opening, monday.Bytes()} {
			_, err := n.api().RestoreBase(w.Context(), bytes.NewReader(file))
			w.must(err)
		}
		if len(n.state().OpenLosses()) == 0 {
			w.Error("no loss is open before the last file")
		}
		_, err = n.api().Restore(w.Context(), &tuesday)
		w.must(err)
		n.answersAfterLoss(metadata.Restored)
	})
}
