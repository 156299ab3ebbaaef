package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// builds has a binary for each variant, which is built when a seed first needs it.
type builds []func() (string, error)

// A trial runs one test on a range of seeds, under one mutation or none.
type trial struct {
	mutation string
	jobs     int
	early    bool // start no more seeds once one has failed a check
	out      io.Writer

	mu            sync.Mutex
	ran           int
	failed, broke int // seeds that failed at all, and those that failed a check which they pass with no mutation
	cpu           time.Duration
	counts        map[string]int
}

func (t *trial) run(ctx context.Context, binaries builds, first, last int) error {
	if _, known := mutations[t.mutation]; !known && t.mutation != "" {
		return fmt.Errorf("no mutation is named %q", t.mutation)
	}
	t.counts = map[string]int{}
	group, going := errgroup.WithContext(ctx)
	// A trial that ends early is mostly ended by its first seed. So it begins with one, and each that ends makes room for two.
	room := make(chan struct{}, t.jobs)
	makeRoom := func(n int) {
		for range n {
			select {
			case room <- struct{}{}:
			default:
			}
		}
	}
	if makeRoom(1); !t.early {
		makeRoom(t.jobs)
	}
	group.SetLimit(t.jobs)
	for _, seed := range inOrder(first, last, t.early) {
		<-room
		group.Go(func() error {
			defer makeRoom(2)
			if err := going.Err(); err != nil || t.enough() {
				return err
			}
			binary, err := binaries[seed%len(variants)]()
			if err != nil {
				return err
			}
			return t.runSeed(going, binary, seed, first == last)
		})
	}
	err := errors.Join(group.Wait(), ctx.Err())
	fmt.Fprintf(t.out, "%d seeds, %d failed, %.2f CPU seconds each; %v\n", t.ran, t.failed, t.cpu.Seconds()/float64(max(t.ran, 1)), t.counts)
	switch {
	case err != nil:
		return err
	case t.mutation != "" && t.broke == 0:
		return fmt.Errorf("no check noticed the mutation %s", t.mutation)
	case t.mutation == "" && t.failed > 0:
		return errors.New("replay one with: go run ./internal/testkit/sim/run -seeds N -log info")
	}
	return nil
}

// inOrder lists a range of seeds. For a trial that ends early, some of one variant come before any
// of the next, since a build costs as much as ten seeds and may never be needed.
func inOrder(first, last int, early bool) (seeds []int) {
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	if early {
		for some := range slices.Chunk(seeds, 20*len(variants)) {
			slices.SortStableFunc(some, func(a, b int) int { return a%len(variants) - b%len(variants) })
		}
	}
	return seeds
}

func (t *trial) enough() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.early && t.broke > 0
}

var (
	breach = regexp.MustCompile(`broke \w+ at .{0,900}`)
	crash  = regexp.MustCompile(`(panic|fatal error|\.go:\d+): .{0,300}`)
	record = regexp.MustCompile(`the record is in .*`)
	tally  = regexp.MustCompile(`simulated seconds: .*`)
	count  = regexp.MustCompile(`(\w+):(\d+)`)
)

// command runs a seed with a mutation switched on, or with none.
func (t *trial) command(ctx context.Context, binary string, seed int, mutation string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, "-test.v", "-test.run", cmp.Or(*test, mutations[t.mutation].scenario, anyStory), "-seeds", strconv.Itoa(seed), "-log", *level)
	if t.mutation != "" {
		cmd.Args = append(cmd.Args, "-records", "") // its failures are meant
	}
	// A second thread or a collection would let real time decide which goroutine runs next.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB", mutationVariable+"="+mutation)
	return cmd
}

func (t *trial) runSeed(ctx context.Context, binary string, seed int, show bool) error {
	cmd := t.command(ctx, binary, seed, t.mutation)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || ctx.Err() != nil {
		return err
	}
	// A seed that fails anyhow has not noticed the mutation. One that has is enough for a trial that ends early.
	noticed := breach.Match(out) && !t.enough() && (t.mutation == "" || t.command(ctx, binary, seed, "").Run() == nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	for _, m := range count.FindAllSubmatch(tally.Find(out), -1) {
		n, _ := strconv.Atoi(string(m[2])) // digits
		t.counts[string(m[1])] += n
	}
	if show {
		fmt.Fprintf(t.out, "%s", out)
	}
	if t.ran++; !cmd.ProcessState.Success() {
		t.failed++
		why := breach.Find(out)
		if why == nil {
			why = crash.Find(out)
		}
		if noticed {
			t.broke++
		}
		if !show && bytes.Contains(out, []byte("\npanic: ")) {
			fmt.Fprintf(t.out, "%s", out) // its stacks, as it may not recur
		}
		fmt.Fprintf(t.out, "seed %d: %s\n", seed, why)
		if saved := record.Find(out); saved != nil && !show {
			fmt.Fprintf(t.out, "seed %d: %s\n", seed, saved)
		}
	}
	return nil
}
