// Many-stores measures what a network of many stores spends when idle, on a write and on a
// read, and how it serves while a store is paused or two are dead. It runs any build's
// "entente up", so that releases can be compared. See ../../many-stores.md.
//
// Calls are counted only in a build with count-calls.patch.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

var (
	program  = flag.String("program", "entente", "the build to run")
	stores   = flag.Int("stores", 12, "in each network")
	networks = flag.String("networks", "norvale,tessaly", "only the first is measured")
	spell    = flag.Duration("for", 8*time.Second, "how long each step lasts")
	rate     = flag.Int("rate", 100, "calls a second")
	steps    = flag.String("steps", "idle,write,read", "of idle, write, read, pause=N, resume=N, kill=N, and one, which changes to one client of all the stores")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// A trial is a running lab, and the clients of its first network.
type trial struct {
	*lab.Cluster
	dir     string
	stores  []lab.Node
	source  string // a token
	writers []*client.Client
	readers []*client.Client
	written int
}

func run(ctx context.Context) (err error) {
	var t trial
	if t.dir, err = os.MkdirTemp("", "many-stores"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(t.dir)) }()
	up := exec.CommandContext(ctx, *program, "up", "--dir", t.dir, "--empty", "--gateways", "1", "--stores", fmt.Sprint(*stores), "--networks", *networks)
	up.Env, up.Stderr = append(os.Environ(), "GOMAXPROCS=1", "COUNT_CALLS="+t.dir), os.Stderr
	if err := up.Start(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, up.Process.Signal(os.Interrupt), up.Wait()) }()
	start := time.Now()
	for t.Cluster, err = lab.ReadCluster(t.dir); err != nil; t.Cluster, err = lab.ReadCluster(t.dir) {
		if time.Sleep(100 * time.Millisecond); time.Since(start) > 3*time.Minute {
			return err
		}
	}
	fmt.Printf("%s, %d stores: up in %.1f s\n", filepath.Base(*program), *stores, time.Since(start).Seconds())
	t.stores = t.Select(t.Order[0], lab.Store)
	operator, err := t.Client(t.stores[0])
	if err == nil {
		t.source, err = operator.Enrol(ctx, client.Enrolment{Name: "crew", Authority: "crew", Level: t.Networks[t.Order[0]].Levels[1]})
	}
	if err == nil {
		err = t.connect(1)
	}
	time.Sleep(3 * time.Second)
	var idle time.Duration
	for step := range strings.SplitSeq(*steps, ",") {
		if err != nil {
			return err
		}
		if verb, n, isFault := strings.Cut(step, "="); isFault {
			name := t.Order[0] + "-store-" + n
			t.stores = slices.DeleteFunc(t.stores, func(n lab.Node) bool { return n.Name == name })
			fmt.Println(" ", step)
			if err = lab.Send(ctx, t.dir, lab.Action{Verb: verb, Args: []string{name}}); err == nil && len(t.writers) > 1 {
				err = t.connect(1)
			}
		} else if step == "one" {
			err = t.connect(len(t.stores))
		} else {
			err = t.measure(ctx, step, &idle)
		}
	}
	return err
}

// connect makes clients that each know so many of the stores.
func (t *trial) connect(each int) error {
	t.writers, t.readers = nil, nil
	for some := range slices.Chunk(t.stores, each) {
		access := t.Networks[t.Order[0]].Access()
		access.URLs, access.Timeout = nil, 10*time.Second
		for _, n := range some {
			access.URLs = append(access.URLs, n.URL)
		}
		c, err := client.New(access)
		if err != nil {
			return err
		}
		t.writers, t.readers = append(t.writers, c.As(t.source)), append(t.readers, c)
	}
	return nil
}

// measure runs one step. idle is the processor time that the stores use in an idle second.
func (t *trial) measure(ctx context.Context, step string, idle *time.Duration) error {
	cpu, _, err := t.usage(ctx)
	calls, start := t.calls(), time.Now()
	var took []time.Duration
	var failures []error
	if step == "idle" {
		time.Sleep(*spell)
	} else {
		took, failures = t.load(ctx, step)
	}
	after, memory, again := t.usage(ctx)
	seconds, per := time.Since(start).Seconds(), float64(len(took))
	if cpu = after - cpu; step == "idle" {
		*idle, per = time.Duration(float64(cpu)/seconds), seconds*float64(*stores)
		fmt.Printf("  idle: %.2f%% of a core and %d MiB a store", 100*cpu.Seconds()/per, memory>>20/int64(*stores))
	} else {
		slices.Sort(took)
		fmt.Printf("  %s: %.2f core-ms; median %v, 99%% %v, slowest %v; %d failed %.200v", step, 1000*(cpu.Seconds()-idle.Seconds()*seconds)/per,
			took[len(took)/2], took[len(took)*99/100], took[len(took)-1], len(failures), failures[:min(1, len(failures))])
	}
	total, now := 0.0, t.calls()
	for _, name := range slices.Sorted(maps.Keys(now)) {
		n := float64(now[name]-calls[name]) / per
		if total += n; n >= 0.05 {
			fmt.Printf(" %s=%.2f", name, n)
		}
	}
	fmt.Printf(" calls=%.1f\n", total)
	return errors.Join(err, again)
}

// load makes each call on time, however slow the others are.
func (t *trial) load(ctx context.Context, step string) (took []time.Duration, failures []error) {
	n, start := int(spell.Seconds())**rate, time.Now()
	took, failures = make([]time.Duration, n), make([]error, n)
	var all sync.WaitGroup
	for i := range n {
		due, thing := start.Add(time.Duration(i)*time.Second/time.Duration(*rate)), fmt.Sprint("road/", i)
		time.Sleep(time.Until(due))
		t.written++
		o := client.Observation{Seq: uint64(t.written), Thing: thing, Attribute: "status", Value: client.Text("open")}
		all.Go(func() {
			if step == "read" {
				_, failures[i] = t.readers[i%len(t.readers)].Fact(ctx, thing, "status")
			} else if r, err := t.writers[i%len(t.writers)].Report(ctx, &client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}}); err != nil {
				failures[i] = err
			} else if !r.Results[0].Saved() {
				failures[i] = errors.New(r.Results[0].Error)
			}
			took[i] = time.Since(due).Round(100 * time.Microsecond)
		})
	}
	all.Wait()
	return took, slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// usage returns what the first network's stores have used between them.
func (t *trial) usage(ctx context.Context) (cpu time.Duration, memory int64, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, t.Control.URL+"/state", nil)
	if err != nil {
		return 0, 0, err
	}
	req.Header.Set("Authorization", "Bearer "+t.Control.Token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, 0, err
	}
	defer resp.Body.Close()
	var meter machine.Meter
	err = json.NewDecoder(resp.Body).Decode(&meter)
	for _, n := range t.Select(t.Order[0], lab.Store) {
		cpu, memory = cpu+meter.Nodes[n.Name].CPU, memory+meter.Nodes[n.Name].Memory
	}
	return cpu, memory, err
}

// calls returns how many of each method the first network's stores have served.
func (t *trial) calls() map[string]int {
	sum := map[string]int{}
	for _, n := range t.Select(t.Order[0], lab.Store) {
		var counts map[string]int
		if text, err := os.ReadFile(filepath.Join(t.dir, n.Name+".calls")); err == nil && json.Unmarshal(text, &counts) == nil {
			for name, count := range counts {
				sum[name] += count
			}
		}
	}
	return sum
}
