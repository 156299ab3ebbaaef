package sim

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"example.org/entente/internal/testkit/ownprocess"
)

var (
	seeds   = flag.String("seeds", "", "the seeds to run: FIRST-LAST, each in a process of its own, or N, in this one")
	records = flag.String("records", filepath.Join(os.TempDir(), "entente-sim-failures"), "where the record of a failing run is saved; empty for nowhere")
	verbose = flag.String("log", "", "print the nodes' logs from this level up: debug, info or warn")
)

func TestMain(m *testing.M) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // a story keeps little and discards much
	}
	ownprocess.GiveWay()
	m.Run()
}

// quickStories are told under -short too, with one seed each.
var quickStories = []string{"TestSeeds", "TestAReceiptDoesNotOutliveItsDisk", "TestAWithheldKindUnderFaults", "TestStoresThatWereFrozenTogetherGiveNoOldAllClear"}

// TestSeeds tells the story of each seed.
func TestSeeds(t *testing.T) { eachSeed(t, "1-4", anyStory) }

// eachSeed tells a story with the seeds of the flag, or else the usual ones. Call it once in a test or subtest.
func eachSeed(t *testing.T, usual string, story func(*world)) {
	var first, last uint64
	if n, _ := fmt.Sscanf(cmp.Or(*seeds, usual), "%d-%d", &first, &last); n == 0 {
		t.Fatalf("-seeds %q is not N or FIRST-LAST", *seeds)
	}
	if testing.Short() {
		if last = first; !slices.Contains(quickStories, t.Name()) {
			t.Skip("simulates whole networks")
		}
	}
	sideBySide(t)
	for seed := first; seed <= max(first, last); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if !inThisProcess() {
				t.Parallel()
				inOwnProcess(t, seed)
				return
			}
			cryptotest.SetGlobalRandom(t, seed)
			defer func() {
				if t.Failed() {
					t.Logf("replay: go run ./internal/testkit/sim/run -run %s -seeds %d -log info", path.Dir(t.Name()), seed)
				}
			}()
			run(t, seed, story)
		})
	}
}

// run tells a story. If it fails, it shows the faults that led there.
func run(t *testing.T, seed uint64, story func(*world)) {
	var kept, record bytes.Buffer // a system call in mid-story could change the order of goroutines
	level := slog.LevelInfo
	if *verbose != "" {
		if err := level.UnmarshalText([]byte(*verbose)); err != nil {
			t.Fatal(err)
		}
	}
	defer watchdog(seed).Stop()
	defer func() {
		if t.Failed() && *records != "" {
			keep(t, seed, append(kept.Bytes(), record.Bytes()...))
		}
		for line := range strings.Lines(kept.String()) {
			if *verbose != "" || t.Failed() && strings.Contains(line, `msg="== `) {
				fmt.Fprint(t.Output(), line)
			}
		}
	}()
	simulate(t, seed, &kept, level, func(w *world) {
		defer w.history.write(&record)
		story(w)
		w.history.count(func(tally *tally) { t.Logf("%.0f simulated seconds: %+v", time.Since(w.began).Seconds(), *tally) })
	})
}

// keep saves the record of a failing run, which may never replay.
func keep(t *testing.T, seed uint64, record []byte) {
	if err := os.MkdirAll(*records, 0o700); err != nil {
		t.Error(err)
	}
	f, err := os.CreateTemp(*records, fmt.Sprintf("%s-%d-*.log", strings.Split(t.Name(), "/")[0], seed))
	if err == nil {
		_, err = f.Write(record)
		err = errors.Join(err, f.Close())
		t.Logf("the record is in %s", f.Name())
	}
	if err != nil {
		t.Error(err)
	}
}
