// Command calls measures what calls cost the stores of a lab, and how a store bears too many.
//
//	calls -entente PROGRAM -stores 3 -writes 5000
//	taskset -c 6,7 calls -entente PROGRAM -threads 2 -flood uploads
//	calls -entente PROGRAM -rush 8000
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

var (
	program  = flag.String("entente", "entente", "the program that runs the lab")
	stores   = flag.Int("stores", 3, "stores a side")
	threads  = flag.Int("threads", 0, "GOMAXPROCS of each node; 0 leaves it to the lab")
	writes   = flag.Float64("writes", 5000, "single writes a second")
	span     = flag.Duration("for", 10*time.Second, "how long each figure is measured")
	abreast  = flag.Int("rush", 0, "have 8,000 devices return in a merge, so many at a time")
	flooded  = flag.String("flood", "", "offer one store too many of these: uploads, searches, reads or writes")
	crewsOf  = flag.String("crews-of", "", "used by -flood: make single writes in the lab in this folder")
	profiles = flag.String("profiles", "", "a folder for the stores' processor profiles")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

func main() {
	flag.Parse()
	if *crewsOf != "" {
		crews(*crewsOf)
		return
	}
	b, stop := start()
	defer stop()
	if *flooded != "" {
		b.flood()
		return
	} else if *abreast > 0 {
		b.rush(*abreast)
		return
	}
	writers := b.enrol("writer", int(*writes/5))
	time.Sleep(3 * time.Second)
	idle := b.cpu()
	time.Sleep(3 * time.Second)
	fmt.Printf("idle: %.2f cores\n", (b.cpu()-idle).Seconds()/3)
	single(writers, *writes, 4*time.Second)
	before := b.cpu()
	go b.profile(b.stores)
	took := single(writers, *writes, *span)
	used := b.cpu() - before
	fmt.Printf("%s, %d stores: %d µs a write; %.2f cores; %v\n", filepath.Base(*program), *stores, used.Microseconds()/int64(len(took.all)), used.Seconds()/span.Seconds(), took)
	time.Sleep(time.Second)
}

// A bench is the first network of a running lab.
type bench struct {
	*lab.Cluster
	dir     string
	network lab.Network
	stores  []lab.Node
}

func start() (b *bench, stop func()) {
	dir := must(os.MkdirTemp("", "calls"))
	up := exec.Command(*program, "up", "--empty", "--dir", dir, "--stores", fmt.Sprint(*stores), "--gateways", "1")
	if *abreast == 0 {
		up.Args = append(up.Args, "--networks", "norvale")
	} else {
		up.Args = append(up.Args, "--link", "storm")
	}
	if *threads > 0 {
		up.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *threads))
	}
	must(0, up.Start())
	for b = (&bench{dir: dir}); b.Cluster == nil; time.Sleep(100 * time.Millisecond) {
		b.Cluster, _ = lab.ReadCluster(dir)
	}
	b.network, b.stores = b.Networks[b.Order[0]], b.Select(b.Order[0], lab.Store)
	return b, func() { _, _, _ = up.Process.Signal(os.Interrupt), up.Wait(), os.RemoveAll(dir) }
}

func enrolments(network, prefix string, n int) (all []client.Enrolment) {
	for i := range n {
		all = append(all, fleet.Enrolment(network, fmt.Sprint(prefix, i), 1))
	}
	return all
}

func (b *bench) enrol(prefix string, n int) []fleet.Source {
	return must(fleet.Enrol(context.Background(), must(client.New(b.network.Access())), b.Order[0], enrolments(b.Order[0], prefix, n)))
}

func fetch(r *http.Request) []byte {
	resp, err := http.DefaultClient.Do(r)
	must(0, err)
	defer resp.Body.Close()
	return must(io.ReadAll(resp.Body))
}

// cpu is what the stores have used.
func (b *bench) cpu() (sum time.Duration) {
	r := must(http.NewRequest(http.MethodGet, b.Control.URL+"/state", nil))
	r.Header.Set("Authorization", "Bearer "+b.Control.Token)
	var meter machine.Meter
	must(0, json.Unmarshal(fetch(r), &meter))
	for _, n := range b.stores {
		sum += meter.Nodes[n.Name].CPU
	}
	return sum
}

func (b *bench) profile(stores []lab.Node) {
	for _, n := range stores {
		if *profiles == "" {
			return
		}
		go func() {
			url := bytes.TrimSpace(must(os.ReadFile(filepath.Join(b.network.Folder, "nodes", n.Name, "pprof.url"))))
			r := must(http.NewRequest(http.MethodGet, fmt.Sprintf("%s/profile?seconds=%.0f", url, span.Seconds()-1), nil))
			must(0, os.WriteFile(filepath.Join(*profiles, n.Name+".pprof"), fetch(r), 0o600))
		}()
	}
}

type latencies struct {
	mu     sync.Mutex
	all    []time.Duration
	failed int
}

func (l *latencies) add(since time.Time, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.all = append(l.all, time.Since(since)); !ok {
		l.failed++
	}
}

func (l *latencies) String() string {
	if slices.Sort(l.all); len(l.all) == 0 {
		return "none"
	}
	return fmt.Sprintf("median %v, 99%% %v, %d of %d failed", l.all[len(l.all)/2].Round(time.Millisecond), l.all[len(l.all)*99/100].Round(time.Millisecond), l.failed, len(l.all))
}

var seq atomic.Uint64

func thing() string { return fmt.Sprint("road/", rand.N(1+rand.N(100_000))) }

func batch(n int, token string) *client.Batch {
	now := time.Now()
	b := &client.Batch{Header: client.Header{Boot: "b", Steady: true, SentAt: now}}
	if token != "" {
		b.TimeToken, b.TimeTokenAt = token, now
	}
	for range n {
		b.Observations = append(b.Observations, client.Observation{Seq: seq.Add(1), ObservedAt: now, Thing: thing(), Attribute: "status", Value: client.Text("open")})
	}
	return b
}

// paced starts calls on a fixed schedule, and waits for them.
func paced(rate float64, span time.Duration, call func(i int, due time.Time)) {
	var calls sync.WaitGroup
	start := time.Now()
	for i := range int(rate * span.Seconds()) {
		due := start.Add(time.Duration(float64(i) / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		calls.Go(func() { call(i, due) })
	}
	calls.Wait()
}

// single makes single writes, each under the time token that its source last got.
func single(writers []fleet.Source, rate float64, span time.Duration) *latencies {
	took, tokens := new(latencies), make([]atomic.Value, len(writers))
	paced(rate, span, func(i int, due time.Time) {
		i %= len(writers)
		token, _ := tokens[i].Load().(string)
		receipt, err := writers[i].Report(context.Background(), batch(1, token))
		if took.add(due, err == nil && fleet.Unsaved(receipt) == nil); err == nil {
			tokens[i].Store(receipt.TimeToken)
		}
	})
	return took
}
