package store_test

import (
	"testing"
	"time"

	"example.org/entente/internal/testkit/memnet"
)

// The thief's report has crossed, and is in no backup, so home cannot tell that its source has ever shared anything.
func TestASourceThatIsRevokedAfterALossIsRevokedByName(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		thief := a.sender(w, "thief")
		file := a.backup()
		_, err := thief("b", closureOf(1, "bridge/1", nil))
		w.must(err)
		w.await(time.Minute, b.imported(a, a.now()))
		w.cut(a, b, memnet.Reset)
		a.loseEveryDisk()
		a.refusesAsLost("may have lost")
		a.restore(file)
		w.must(a.api().Revoke(w.Context(), "thief"))
		if state := a.stores[0].Board.State(); len(state.Disclosure(a.identity(), "thief", true)) > 0 {
			w.Error("partners are told only an alias")
		}

		// Once the partner's copies are back, home can tell again.
		informant, secret := a.sender(w, "informant"), closureOf(1, "bridge/2", nil)
		secret.HomeOnly = true
		_, err = informant("b", secret)
		w.must(err)
		w.cut(a, b, memnet.Whole)
		w.await(time.Minute, a.imported(b, b.now()))
		time.Sleep(time.Minute)
		w.must(a.api().Revoke(w.Context(), "informant"))
		if state := a.stores[0].Board.State(); len(state.Disclosure(a.identity(), "informant", true)) == 0 {
			w.Error("partners are told the name of a source that has shared nothing")
		}
	})
}
