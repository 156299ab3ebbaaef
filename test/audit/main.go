// Audit checks Entente's promises from outside. It drives the built binary
// through its commands and HTTP API, harms it under load, records what every
// client sent and got back, and then judges that record. It shares no code with
// the product.
//
//	go run ./test/audit -seeds 6
//	go run ./test/audit -cluster lab/cluster.json -for 5m
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

var errBroken = errors.New("a promise was broken")

// options say what to audit, and for how long.
type options struct {
	binary, cluster, dir string
	seed                 uint64
	networks, stores     int
	port, bulk           int
	backlog              int
	alone                bool
	length, patience     time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.binary, "entente", "", "the binary to audit (default: build ./cmd/entente)")
	flag.StringVar(&o.cluster, "cluster", "", "audit the running networks of this cluster.json, and inject no faults")
	flag.BoolVar(&o.alone, "alone", false, "with -cluster: nobody else has written, and every store is back by the end")
	flag.IntVar(&o.bulk, "bulk", 1000, "observations a second that each network is also sent, in large batches")
	flag.IntVar(&o.backlog, "backlog", 0, "begin with this many observations in each network, behind one thin link, so that summaries cross")
	flag.StringVar(&o.dir, "dir", "", "where to keep each seed's files, which stay if it fails or has -cluster (default: a temporary folder)")
	flag.Uint64Var(&o.seed, "seed", 1, "the first seed")
	flag.IntVar(&o.networks, "networks", 0, "2 or 3 (default: 2 on odd seeds, 3 on even ones)")
	flag.IntVar(&o.stores, "stores", 3, "stores in each network")
	flag.IntVar(&o.port, "port", 0, "the first loopback port (default: any that are free)")
	flag.DurationVar(&o.length, "for", 90*time.Second, "how long each seed's load lasts")
	flag.DurationVar(&o.patience, "patience", time.Minute, "the longest that service may stop; recovery and convergence get three times this")
	seeds := flag.Int("seeds", 1, "how many seeds to run, one after another")
	recheck := flag.String("check", "", "only judge this record.json of an earlier run")
	diary := flag.String("faults", "", "with -check: a file of the faults that were injected into a -cluster run")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *recheck != "" {
		err = judgeFile(*recheck, *diary, os.Stdout)
	} else {
		err = auditSeeds(ctx, o, *seeds, os.Stdout)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func judgeFile(path, diary string, out io.Writer) error {
	var r Record
	if err := readJSON(path, &r); err != nil {
		return err
	}
	if diary != "" {
		if err := r.addDiary(diary); err != nil {
			return err
		}
	}
	fmt.Fprintln(out, r.summary())
	return judge(&r).print(out)
}

// auditSeeds runs every seed, even after one fails.
func auditSeeds(ctx context.Context, o options, seeds int, out io.Writer) error {
	if o.networks != 0 && o.networks != 2 && o.networks != 3 || o.stores < 3 || seeds < 1 || o.bulk < 0 || o.backlog < 0 {
		return errors.New("-networks must be 2 or 3, -stores at least 3, -seeds at least 1, and -bulk and -backlog at least 0")
	}
	if o.backlog > 0 && (o.bulk == 0 || o.cluster != "") {
		return errors.New("-backlog needs -bulk, and does not go with -cluster")
	}
	root, err := os.MkdirTemp(o.dir, "entente-audit-")
	if err != nil {
		return err
	}
	if o.binary == "" && o.cluster == "" {
		if o.binary, err = build(root); err != nil {
			return err
		}
	}
	var failures []error
	for range seeds {
		o.dir = filepath.Join(root, fmt.Sprint("seed-", o.seed))
		if err := auditSeed(ctx, o, out); err != nil {
			failures = append(failures, fmt.Errorf("seed %d, kept in %s: %w", o.seed, o.dir, err))
		} else if o.cluster != "" {
			fmt.Fprintln(out, "the record is in", o.dir)
		} else if err := os.RemoveAll(o.dir); err != nil {
			return err
		}
		if ctx.Err() != nil {
			break
		}
		o.seed++
	}
	if len(failures) > 0 || o.cluster != "" {
		return errors.Join(failures...)
	}
	return os.RemoveAll(root)
}

func auditSeed(ctx context.Context, o options, out io.Writer) error {
	if err := os.MkdirAll(o.dir, 0o700); err != nil {
		return err
	}
	r, err := observe(ctx, o)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "seed %d: %s\n", o.seed, r.summary())
	if err = judge(r).print(out); err != nil || o.cluster != "" {
		err = errors.Join(err, writeJSON(filepath.Join(o.dir, "record.json"), r))
	}
	return err
}
