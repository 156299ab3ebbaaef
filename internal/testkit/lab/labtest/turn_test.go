package labtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestNoMoreTestsHaveATurnThanTheCoresAllow(t *testing.T) {
	const turns = 2
	t.Setenv(deferTo, "")
	t.Setenv("TMPDIR", t.TempDir())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * turns))
	var inside, entered atomic.Int32
	var all sync.WaitGroup
	for i := range 4 * turns {
		all.Go(func() {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				TakeTurn(t)
				if n := inside.Add(1); n > turns {
					t.Errorf("%d tests have a turn", n)
				}
				defer inside.Add(-1)
				// Each stays until all turns are taken, and then needs no other for a subtest.
				full := (entered.Add(1) + turns - 1) / turns * turns
				Await(t, "every turn to be taken", func() bool { return entered.Load() >= full })
				start := time.Now()
				if t.Run("within", func(t *testing.T) { TakeTurn(t) }); time.Since(start) >= longestWait {
					t.Error("a subtest waited for its own test's turn")
				}
			})
		})
	}
	all.Wait()
}

func TestADeferredTestIsListedAndDoesNotRun(t *testing.T) {
	TakeTurn(t)
	list := filepath.Join(t.TempDir(), "list")
	t.Setenv(deferTo, list)
	t.Run("within", func(t *testing.T) {
		TakeTurn(t)
		t.Error("it ran")
	})
	if listed, err := os.ReadFile(list); err != nil || string(listed) != packageDir+"\t"+t.Name()+"\n" {
		t.Errorf("the list is %q, %v", listed, err)
	}
}
