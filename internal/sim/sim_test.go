package sim

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"
)

var (
	seeds   = flag.String("seeds", "", "the seeds to run: N, or FIRST-LAST")
	verbose = flag.String("log", "", "print the nodes' logs from this level up: debug, info or warn")
)

func TestMain(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // a story keeps little and discards much
	}
	m.Run()
}

// TestSeeds tells the story of each seed.
func TestSeeds(t *testing.T) { eachSeed(t, "1-4", anyStory) }

// eachSeed tells a story with the seeds of the flag, or else the usual ones.
func eachSeed(t *testing.T, usual string, story func(*world)) {
	var first, last uint64
	if n, _ := fmt.Sscanf(cmp.Or(*seeds, usual), "%d-%d", &first, &last); n == 0 {
		t.Fatalf("-seeds %q is not N or FIRST-LAST", *seeds)
	}
	for seed := first; seed <= max(first, last); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			defer func() {
				if t.Failed() {
					t.Logf("replay: go run ./internal/sim/run -run %s -seeds %d -log info", path.Dir(t.Name()), seed)
				}
			}()
			run(t, seed, story)
		})
	}
}

// run tells a story. If it fails, it shows the faults that led there.
func run(t *testing.T, seed uint64, story func(*world)) {
	var kept bytes.Buffer // a system call in mid-story could change the order of goroutines
	level := slog.LevelInfo
	if *verbose != "" {
		if err := level.UnmarshalText([]byte(*verbose)); err != nil {
			t.Fatal(err)
		}
	}
	// Simulated time stands still while a goroutine spins or waits for a mutex.
	stuck := time.AfterFunc(5*time.Minute, func() {
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
		panic(fmt.Sprintf("seed %d is stuck", seed))
	})
	defer stuck.Stop()
	defer func() {
		for line := range strings.Lines(kept.String()) {
			if *verbose != "" || t.Failed() && strings.Contains(line, `msg="== `) {
				fmt.Fprint(t.Output(), line)
			}
		}
	}()
	simulate(t, seed, &kept, level, func(w *world) {
		story(w)
		w.history.count(func(tally *tally) { t.Logf("%.0f simulated seconds: %+v", time.Since(w.began).Seconds(), *tally) })
	})
}
