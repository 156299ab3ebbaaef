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
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	seeds  = flag.String("seeds", "1-100", "N, or FIRST-LAST")
	test   = flag.String("run", "", "the test that each seed runs: by default the mutation's, or "+anyStory)
	jobs   = flag.Int("jobs", runtime.NumCPU(), "seeds to run at once")
	early  = flag.Bool("first", false, "start no more seeds once one has failed a check")
	level  = flag.String("log", "", "print the nodes' logs from this level up: debug, info or warn")
	mutate = flag.String("mutate", "", fmt.Sprint("break the product, and succeed only if some seed notices: all, for each in turn, or one of ", slices.Sorted(maps.Keys(mutations))))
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
	dir, err := os.MkdirTemp("", "entente-sim")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	patches := exactRuntime
	if *mutate != "" {
		switches, err := switchesFor(ctx, mutations)
		if err != nil {
			return err
		}
		patches = slices.Concat(patches, switches)
	}
	var binaries builds
	for i, v := range variants {
		binaries = append(binaries, sync.OnceValues(func() (string, error) {
			binary := filepath.Join(dir, strconv.Itoa(i))
			return binary, build(ctx, binary, v.tags, slices.Concat(patches, v.patches))
		}))
	}

	if *mutate != "all" {
		return (&trial{mutation: *mutate, jobs: *jobs, early: *early, out: os.Stdout}).run(ctx, binaries, first, last)
	}
	var group errgroup.Group
	group.SetLimit(*jobs)
	names := slices.Sorted(maps.Keys(mutations))
	failures := make([]error, len(names))
	for i, name := range names {
		group.Go(func() error {
			said := bytes.NewBufferString("== " + name + "\n")
			failures[i] = (&trial{mutation: name, jobs: min(*jobs, 6), early: true, out: said}).run(ctx, binaries, first, last)
			fmt.Print(said)
			return nil
		})
	}
	return errors.Join(append(failures, group.Wait())...)
}
