package verdict_test

import (
	"runtime/debug"
	"testing"

	"example.org/entente/internal/testkit/ownprocess"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // the properties keep little and discard much, so this saves two fifths of their time
	// On crowded cores a collection is slow, and all that is made meanwhile counts as kept.
	debug.SetMemoryLimit(8 << 30)
	ownprocess.GiveWay()
	m.Run()
}
