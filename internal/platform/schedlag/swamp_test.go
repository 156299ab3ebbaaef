package schedlag

import "testing"

func TestOnlyLongQueuesThatRecurSwampAProcess(t *testing.T) {
	defer swamps.Store(0)
	for _, step := range []struct {
		queue uint64
		looks int
		want  bool
	}{{8, 40, false}, {500, 2, false}, {0, 10, false}, {40, 1, true}, {0, 15, true}, {0, 10, false}} {
		for range step.looks {
			noteQueue(step.queue)
		}
		if Swamped() != step.want {
			t.Errorf("after %+v it is %t", step, Swamped())
		}
	}
}
