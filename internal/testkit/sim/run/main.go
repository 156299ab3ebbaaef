// Command run runs a range of the simulation's seeds, each in its own process,
// on a Go runtime that is patched so that a seed replays exactly.
//
//	go run ./internal/testkit/sim/run -seeds 1-10000
//	go run ./internal/testkit/sim/run -seeds 4711 -log debug
//	go run ./internal/testkit/sim/run -seeds 1-100 -mutate no-sync
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seeds  = flag.String("seeds", "1-100", "N, or FIRST-LAST")
	test   = flag.String("run", "TestSeeds", "the test that each seed runs")
	jobs   = flag.Int("jobs", runtime.NumCPU(), "seeds to run at once")
	early  = flag.Bool("first", false, "start no more seeds once one has failed a check")
	level  = flag.String("log", "", "print the nodes' logs from this level up: debug, info or warn")
	mutate = flag.String("mutate", "", fmt.Sprint("break the product, and succeed only if some seed notices: ", slices.Sorted(maps.Keys(mutations))))
)

// variants are the builds that seeds take in turn. Package threshold says what the tag does.
var variants = []struct {
	tags    string
	patches []patch
}{{}, {tags: "miniature"}, {patches: stalls}, {tags: "miniature", patches: stalls}}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	var first, last int
	if n, _ := fmt.Sscanf(*seeds, "%d-%d", &first, &last); n == 0 || first < 0 {
		return fmt.Errorf("-seeds %q is not N or FIRST-LAST", *seeds)
	}
	last = max(first, last)
	patches := exactRuntime
	if m, known := mutations[*mutate]; known {
		p, err := m.locate(ctx)
		if err != nil {
			return err
		}
		patches = slices.Concat(patches, []patch{p})
	} else if *mutate != "" {
		return fmt.Errorf("no mutation is named %q", *mutate)
	}
	dir, err := os.MkdirTemp("", "entente-sim")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	var binaries []func() (string, error) // each is built when a seed first needs it
	for i, v := range variants {
		binaries = append(binaries, sync.OnceValues(func() (string, error) {
			binary := filepath.Join(dir, strconv.Itoa(i))
			return binary, build(ctx, binary, v.tags, slices.Concat(patches, v.patches))
		}))
	}

	total := totals{counts: map[string]int{}}
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(*jobs)
	for _, seed := range inOrder(first, last) {
		group.Go(func() error {
			if err := going.Err(); err != nil || total.enough() {
				return err
			}
			binary, err := binaries[seed%len(variants)]()
			if err != nil {
				return err
			}
			return total.runSeed(going, binary, seed, first == last)
		})
	}
	err = errors.Join(group.Wait(), ctx.Err())
	fmt.Printf("%d seeds, %d failed, %.2f CPU seconds each; %v\n", total.ran, total.failed, total.cpu.Seconds()/float64(max(total.ran, 1)), total.counts)
	switch {
	case err != nil:
		return err
	case *mutate != "" && total.broke == 0:
		return fmt.Errorf("no check noticed the mutation %s", *mutate)
	case *mutate == "" && total.failed > 0:
		return errors.New("replay one with: go run ./internal/testkit/sim/run -seeds N -log info")
	}
	return nil
}

// inOrder lists a range of seeds. With -first, some of one variant come before any
// of the next, since a build costs as much as ten seeds and may never be needed.
func inOrder(first, last int) (seeds []int) {
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	if *early {
		for some := range slices.Chunk(seeds, 20*len(variants)) {
			slices.SortStableFunc(some, func(a, b int) int { return a%len(variants) - b%len(variants) })
		}
	}
	return seeds
}

type totals struct {
	mu            sync.Mutex
	ran           int
	failed, broke int // seeds that failed at all, and those that failed a check
	cpu           time.Duration
	counts        map[string]int
}

func (t *totals) enough() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return *early && t.broke > 0
}

var (
	breach = regexp.MustCompile(`broke \w+ at .{0,900}`)
	crash  = regexp.MustCompile(`(panic|fatal error|\.go:\d+): .{0,300}`)
	record = regexp.MustCompile(`the record is in .*`)
	tally  = regexp.MustCompile(`simulated seconds: .*`)
	count  = regexp.MustCompile(`(\w+):(\d+)`)
)

func (t *totals) runSeed(ctx context.Context, binary string, seed int, show bool) error {
	cmd := exec.CommandContext(ctx, binary, "-test.v", "-test.run", *test, "-seeds", strconv.Itoa(seed), "-log", *level)
	if *mutate != "" {
		cmd.Args = append(cmd.Args, "-records", "") // its failures are meant
	}
	// A second thread or a collection would let real time decide which goroutine runs next.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB")
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || ctx.Err() != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	for _, m := range count.FindAllSubmatch(tally.Find(out), -1) {
		n, _ := strconv.Atoi(string(m[2])) // digits
		t.counts[string(m[1])] += n
	}
	if show {
		fmt.Printf("%s", out)
	}
	if t.ran++; !cmd.ProcessState.Success() {
		t.failed++
		why := breach.Find(out)
		if why != nil {
			t.broke++
		} else {
			why = crash.Find(out)
		}
		if !show && bytes.Contains(out, []byte("\npanic: ")) {
			fmt.Printf("%s", out) // its stacks, as it may not recur
		}
		fmt.Printf("seed %d: %s\n", seed, why)
		if saved := record.Find(out); saved != nil && !show {
			fmt.Printf("seed %d: %s\n", seed, saved)
		}
	}
	return nil
}
