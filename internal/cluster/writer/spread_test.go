package writer

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowWorkIsSpreadAndEachPartIsDoneOnce(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{0, 4 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			done, began := make([]int, 40), time.Now()
			err := spreadIfSlow(len(done), func(i int) { time.Sleep(each); done[i]++ })
			if err != nil || slices.Min(done) != 1 || slices.Max(done) != 1 {
				t.Errorf("they were done %v times: %v", done, err)
			}
			if took := time.Since(began); runtime.GOMAXPROCS(0) > 1 && took > 22*each {
				t.Errorf("parts of %v took %v", each, took)
			}
		})
	}
}
