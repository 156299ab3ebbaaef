package store_test

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestARestoreThatVoidsItsOwnTokenSaysSo(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.found("norvale", 1)
		w.boot()
		n.populate(20)
		outdated, copied := n.api(), n.operator.State
		w.must(n.operator.RotateRoot())
		n.sync()
		file := n.backup()
		n.operator.State = copied
		n.loseEveryDisk()
		time.Sleep(5 * time.Second)
		if _, err := outdated.Restore(w.Context(), bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), "rotation") {
			w.Errorf("with a token of the former root, the restore gives %v", err)
		}
		n.restore(file)
		w.must(n.holds(counts{n.name: 20})())
	})
}
