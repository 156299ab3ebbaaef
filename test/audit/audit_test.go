package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/labtest"
)

var scratch string

var built = sync.OnceValues(func() (string, error) { return build(scratch) })

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "entente-audit-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
	if err := os.RemoveAll(scratch); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func binary(t *testing.T) string {
	t.Helper()
	labtest.TakeTurn(t)
	path, err := built()
	must(t, err)
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOneSeed(t *testing.T) {
	o := options{binary: binary(t), seed: 1, stores: 3, bulk: 1000, length: 15 * time.Second, patience: time.Minute}
	must(t, auditSeeds(t.Context(), o, 1, t.Output()))
}

// Networks that are already running hold others' data, here an earlier audit's,
// and are harmed by somebody else.
func TestRunningNetworks(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "lab")
	l, err := startLab(t.Context(), binary(t), dir, "--empty", "--gateways", "1")
	must(t, err)
	defer l.stop()
	o := options{cluster: filepath.Join(dir, "cluster.json"), bulk: 1000, length: 3 * time.Second, patience: time.Minute}
	for _, action := range [][]string{{"skew", "tessaly", "40m"}, {"kill", "norvale-store-2"}} {
		must(t, l.fault(action...))
		r, err := observe(t.Context(), o)
		must(t, err)
		must(t, judge(r).print(t.Output()))
		if len(r.Faults) > 0 || r.Alone {
			t.Errorf("faults %v, alone %v", r.Faults, r.Alone)
		}
		foreign := func(row Row) bool { return !strings.Contains(row.Source, r.Tag) }
		if slices.ContainsFunc(r.Reads, func(read *Read) bool { return slices.ContainsFunc(read.Answer.Rows, foreign) }) {
			t.Error("the record has another run's rows")
		}
	}
}
