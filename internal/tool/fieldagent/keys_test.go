package fieldagent

import (
	"testing"
	"time"
)

func TestAKeyCoversAnEndAsItWasTyped(t *testing.T) {
	a, m := mustOpen(t, newStore(t).enrol(t)), keyedRoads(1)[0]
	for try, typed := range []string{"8h", "8h", "9h"} {
		m.Until, m.TypedUntil = time.Now().Add(time.Duration(try)*time.Minute), typed
		if again := mustAccept(t, a, m) == 1; again != (try == 1) {
			t.Errorf("try %d, with the end %s, gave again = %t", try, typed, again)
		}
	}
}
