// Package sim runs whole networks in one process and in simulated time: the
// production stores, gateways and clients, over clocks, disks and a network that
// fail as a seed dictates. Clients record what they sent and got, and that
// history is checked against the promises. internal/testkit/sim/README.md has the fault model.
package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/testkit/memnet"
)

// A world is some networks, their clients, and the true time.
type world struct {
	t       *testing.T
	ctx     context.Context
	seed    uint64
	random  *rand.Rand // only for the goroutine that runs the story
	log     *slog.Logger
	net     *memnet.Net
	history *history
	work    sync.WaitGroup // everything; it ends with ctx
	faults  sync.WaitGroup // faults that have yet to heal

	began    time.Time
	advanced atomic.Int64 // true time that passed in jumps
	things   []string
	still    int // so many of the first things are read, but no longer reported on

	networks []*network
	links    []link

	zones       int           // over which each network's stores are dealt; 0 gives each store its own
	repairAfter time.Duration // 0 is the product's

	outside http.RoundTripper // to the receivers of webhooks, if a story has any

	// Stores' thresholds, which a story sets before it builds.
	runs      picture.Limits
	summaries summarysync.Limits
	pool      int                                         // the gateways'. It is small, since handshakes take most of a short story's time; 0 is the product's
	meddler   func(m *machine, n *node.Node) http.Handler // if set, serves a store's home calls in its place

	mu sync.Mutex // guards what faults change: machines, and networks' members
}

// simulate runs a story in a new world, which logs to out.
func simulate(t *testing.T, seed uint64, out io.Writer, level slog.Level, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := &world{t: t, ctx: ctx, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), began: time.Now(), pool: 3}
		w.log = slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String("t", fmt.Sprintf("%.4f", time.Since(w.began).Seconds()))
			}
			return a
		}}))
		w.net = memnet.New(seed, func(string, string) memnet.Path { return homePath })
		w.history = newHistory(w)
		for i := range 8 {
			// Some cross in the urgent lane, and some have names that must survive unchanged.
			w.things = append(w.things, fmt.Sprintf([]string{"bridge/%d", "road/%d", "line/ 橋\u00a0%d ", "road/%d\t"}[i%4], w.random.IntN(1e6)))
		}
		defer func() {
			cancel()
			w.faults.Wait()
			for _, n := range w.networks {
				n.clients.Kill()
				for _, m := range n.machines() {
					m.stop(false)
				}
			}
			w.work.Wait()
			w.net.Wait()
			time.Sleep(time.Minute) // for calls that outlive their callers by design
		}()
		story(w)
	})
}

var homePath = memnet.Path{Delay: 200 * time.Microsecond, Jitter: 2 * time.Millisecond}

// now returns the true time.
func (w *world) now() time.Duration { return time.Since(w.began) + time.Duration(w.advanced.Load()) }

// advance makes d pass at once for every clock, as if nothing had happened meanwhile.
func (w *world) advance(d time.Duration) {
	w.note("advance", "by", d)
	w.advanced.Add(int64(d))
}

func (w *world) note(what string, args ...any) { w.log.Info("== "+strings.ToUpper(what), args...) }

func (w *world) sleep(d time.Duration) bool { return host.Sleep(w.ctx, d) }

// fork returns a source of chance for another goroutine.
func (w *world) fork() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 2)) }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// await polls until check returns nil. After the limit it returns check's last error.
func (w *world) await(limit time.Duration, check func() error) error {
	start := time.Now()
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 4*time.Second) {
		if err := check(); err == nil || time.Since(start) > limit || !w.sleep(pause) {
			return err
		}
	}
}

// between returns a duration from least up to most.
func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)+1))
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
