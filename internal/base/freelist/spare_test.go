package freelist

import (
	"runtime"
	"testing"
)

func TestAValueOutlivesCollectionsAndIsTakenOnce(t *testing.T) {
	var l List[int]
	first := l.Take()
	*first = 7
	l.GiveBack(first)
	runtime.GC()
	runtime.GC()
	if again, other := l.Take(), l.Take(); again != first || other == first || *other != 0 {
		t.Errorf("took %p and %p after giving back %p", again, other, first)
	}
	l.GiveBack(first)
	if Shed(); l.Take() == first {
		t.Error("it was kept after Shed")
	}
}
