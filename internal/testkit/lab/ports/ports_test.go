package ports

import "testing"

func TestARowIsLockedWhileItIsReservedOrReclaimed(t *testing.T) {
	first, release, err := Reserve(3)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	locked := func() bool { return Free(first-1, 1) != nil }
	if Reclaim(first)(); !locked() || Free(first, 3) != nil {
		t.Error("a reserved row is unlocked, or not free")
	}
	release()
	defer Reclaim(first)()
	if !locked() {
		t.Error("a reclaimed row is unlocked")
	}
}
