// Command replication runs leaderless logs and Raft on one harness: three nodes
// in one process, each with an event loop and one synced file, joined by
// channels that delay every message. It measures throughput, and what clients
// see when a node dies.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/storm"
	"example.org/entente/journal/experiments/trial"
)

const (
	nodes = 3
	delay = 250 * time.Microsecond // each way
	hedge = 40 * time.Millisecond  // how long a client waits before it tries the next node
)

// A write is a batch of rows for one partition. saved has room for every answer.
type write struct {
	id        uint64
	partition int
	rows      []byte
	saved     chan int // receives the node that answered
}

// A protocol is one node's state. The event loop calls it with all that has
// arrived, and then flush, which may hand work to the disk.
type protocol interface {
	handle(message any)
	flush()
}

// A synced is a function that the event loop runs once some bytes are durable.
type synced func()

type job struct {
	bytes []byte
	then  synced
}

type parcel struct {
	due     time.Time
	message any
}

type node struct {
	index   int
	cluster *cluster
	wire    chan parcel
	inbox   chan any
	disk    chan job
	dead    atomic.Bool
}

type cluster struct {
	nodes    [nodes]*node
	messages atomic.Int64
	ids      atomic.Uint64
	writers  [record.Partitions]atomic.Int32 // the node that last saved a write
}

func (c *cluster) send(to int, message any) {
	c.messages.Add(1)
	if !c.nodes[to].dead.Load() {
		c.nodes[to].wire <- parcel{time.Now().Add(delay), message}
	}
}

func drain[T any](ctx context.Context, from chan T, each func(T), after func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-from:
			each(first)
			for range len(from) {
				each(<-from)
			}
			after()
		}
	}
}

func start(ctx context.Context, dir string, newProtocol func(context.Context, *node) protocol) *cluster {
	const room = 1 << 18
	c := new(cluster)
	for i := range c.nodes {
		c.nodes[i] = &node{index: i, cluster: c, wire: make(chan parcel, room), inbox: make(chan any, room), disk: make(chan job, room)}
	}
	for p := range c.writers {
		c.writers[p].Store(int32(p % nodes))
	}
	for _, n := range c.nodes {
		p := newProtocol(ctx, n)
		go drain(ctx, n.wire, func(p parcel) { time.Sleep(time.Until(p.due)); n.inbox <- p.message }, func() {})
		go drain(ctx, n.inbox, func(message any) {
			if then, ok := message.(synced); ok && !n.dead.Load() {
				then()
			} else if !n.dead.Load() {
				p.handle(message)
			}
		}, p.flush)
		go func() { // group commit
			file := trial.Must(os.CreateTemp(dir, "log"))
			defer file.Close()
			var buf []byte
			var waiting []synced
			drain(ctx, n.disk, func(j job) { buf, waiting = append(buf, j.bytes...), append(waiting, j.then) }, func() {
				if len(buf) > 0 {
					trial.Must(file.Write(buf))
					trial.Check(file.Sync())
				}
				for _, then := range waiting {
					n.inbox <- then
				}
				buf, waiting = buf[:0], waiting[:0]
			})
		}()
	}
	return c
}

// save offers a write to one node after another until one saves it.
func (c *cluster) save(ctx context.Context, rows []byte) {
	w := &write{c.ids.Add(1), rand.IntN(record.Partitions), rows, make(chan int, 1024)}
	for to := int(c.writers[w.partition].Load()); ctx.Err() == nil; to = (to + 1) % nodes {
		c.send(to, w)
		select {
		case by := <-w.saved:
			c.writers[w.partition].Store(int32(by))
			return
		case <-time.After(hedge):
		}
	}
}

func contest(name, dir string, newProtocol func(context.Context, *node) protocol, batch, one []byte) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c := start(ctx, dir, newProtocol)
	time.Sleep(time.Second)

	messages, cpu := c.messages.Load(), trial.CPU()
	time.Sleep(2 * time.Second)
	fmt.Printf("%-22s idle %6d messages/s, %4.1f%% of a core; ", name, (c.messages.Load()-messages)/2, (trial.CPU()-cpu).Seconds()*50)

	// 256 clients, each waiting for one batch of 100 records at a time.
	var clients sync.WaitGroup
	var batches atomic.Int64
	cpu, until := trial.CPU(), time.Now().Add(3*time.Second)
	for range 256 {
		clients.Go(func() {
			for ; time.Now().Before(until); batches.Add(1) {
				c.save(ctx, batch)
			}
		})
	}
	clients.Wait()
	fmt.Printf("%4.1f M records/s, %4.1f us CPU a batch; ", float64(batches.Load())*100/3e6, float64((trial.CPU()-cpu).Microseconds())/float64(batches.Load()))

	// 5,000 single writes a second, on schedule, for 6 seconds. Node 0 dies after 2.
	const rate = 5000
	waits := make([]time.Duration, 6*rate)
	began := time.Now()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(due))
		c.nodes[0].dead.Store(i >= 2*rate)
		clients.Go(func() { c.save(ctx, one); waits[i] = time.Since(due) })
	}
	clients.Wait()
	calm, after := waits[:rate*3/2], waits[2*rate:]
	slices.Sort(calm)
	slices.Sort(after)
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Printf("calm p50 %.1f, p99 %.1f ms; after the death p99 %.0f, slowest %.0f ms\n",
		ms(calm[len(calm)/2]), ms(calm[len(calm)*99/100]), ms(after[len(after)*99/100]), ms(after[len(after)-1]))
}

func main() {
	rounds := flag.Int("rounds", 3, "how many times to run each")
	flag.Parse()
	var records []record.Record
	c := storm.Config{Seed: trial.Seed, Sources: 4000, Things: 2000, Observations: 100}
	storm.Stamper{Workload: c.With(storm.Reference), Name: trial.Networks[0]}.Records(
		func(string) bool { return true }, func(r record.Record) { records = append(records, r) })
	batch, one := record.AppendRows(nil, records), record.AppendRows(nil, records[:1])
	for range *rounds {
		for _, entrant := range []struct {
			name string
			new  func(context.Context, *node) protocol
		}{
			{"leaderless", newLeaderless},
			{"Raft, 100 ms heartbeat", newRaft(100 * time.Millisecond)},
			{"Raft, 10 ms heartbeat", newRaft(10 * time.Millisecond)},
		} {
			dir := trial.Must(os.MkdirTemp("", "replication"))
			contest(entrant.name, dir, entrant.new, batch, one)
			trial.Check(os.RemoveAll(dir))
		}
	}
}
