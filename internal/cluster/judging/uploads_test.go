package judging

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyUploadsPutOffJudgingAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u uploads
		var appended int64
		for i, spell := range []struct {
			seconds, rate int64
			rushing       bool
		}{{30, 5_000, false}, {1, 100_000, true}, {5, 100, true}, {6, 100, false}} {
			for range spell.seconds {
				time.Sleep(time.Second)
				appended += spell.rate
				u.note(appended)
			}
			if u.rushing() != spell.rushing {
				t.Errorf("after spell %d, rushing is %t", i, u.rushing())
			}
		}
	})
}
