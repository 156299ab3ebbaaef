package record

import "testing"

func TestComparingTwoCopiesAllocatesNothing(t *testing.T) {
	first := Record{Thing: "road/1", Attribute: "status", Teller: Intern("n", "crew", "b", "a", "l"), Value: TextValue("open")}
	retry := first
	retry.Stamp.Latest++
	var order int
	if n := testing.AllocsPerRun(10, func() { order = Compare(&first, &retry) }); n != 0 || order >= 0 {
		t.Errorf("Compare gave %d with %v allocations", order, n)
	}
}

func TestASessionsKeyIsPinned(t *testing.T) {
	crew, promoted := Intern("n", "crew", "b", "a", "l"), Intern("n", "crew", "b", "a", "higher")
	if crew.SessionKey != 0x9cae07a2e95cf8c7 || promoted.SessionKey != crew.SessionKey {
		t.Errorf("the keys are %#x and %#x", crew.SessionKey, promoted.SessionKey)
	}
}
