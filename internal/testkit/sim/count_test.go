package sim

import "testing"

func TestAStoreDoesNotCountForTheOneWhoseAddressLeadsToIt(t *testing.T) {
	underLoad(t, "address of another store")
}

func TestWhatOneStoreHoldsIsNeitherSavedNorShown(t *testing.T) { underLoad(t, "held by one store") }

func TestAnOldDiskAfterAPeersNewOneIsNoLoss(t *testing.T) { underLoad(t, "old disk after a new one") }

func TestAFullDiskInAMoveTakesNoReadBack(t *testing.T) {
	scenario(t, func(w *world, a, _ *network) {
		defer w.load()()
		a.fillDiskInAMove()
	})
}
