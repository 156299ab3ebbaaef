//go:build linux

// Command transport is the contest of link transports. Each contender moves a
// backlog and a trickle both ways at once, over its own lossy link of real
// packets. It needs root, /dev/net/tun and iproute2.
//
// A contender is TRANSPORT:BULK:LIVE[:RULE], with the streams in each direction. The
// transports are bbr and cubic (TCP), quic (one connection, the trickle first) and
// quics (one for each stream); or gateway and blind, which are the product's gateways.
// A rule says when a TCP backlog gives way; see yield.go.
//
// Given a command, it runs that beside such links instead; see around.go.
package main

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/journal/experiments/trial"
)

var (
	lasts      = flag.Duration("for", 150*time.Second, "how long the backlog lasts")
	links      = flag.String("links", "storm,satellite", "the link profiles")
	queue      = flag.Duration("queue", 50*time.Millisecond, "the depth of the bottleneck's queue")
	messageGap = flag.Duration("gap", 50*time.Millisecond, "the time between the trickle's messages")
	liveRate   = flag.Int("live", 62_500, "the trickle's bytes a second")
	blockBytes = flag.Int("block", 1_600_000, "the bytes of one fetch; a stream is idle for a round trip between two")
	contenders = flag.String("contenders", "bbr:6:1,cubic:6:1,quic:6:1,quics:6:1", "who runs")
)

var losses = map[string]float64{"storm": 0.01, "satellite": 0.005, "thin": 0.02}

const (
	pieceBytes = 32_000
	start      = 5 * time.Second
	// A message that has not come so long after the end is given the delay never.
	grace, never = 8 * time.Second, 999 * time.Second
)

func main() {
	flag.Parse()
	if flag.NArg() > 0 {
		around(flag.Args())
		return
	}
	fmt.Println("link contender payload% and in the first 5 s, packets% large small dropped, trickle p50 p99 max")
	var all sync.WaitGroup
	for name := range strings.SplitSeq(*links, ",") {
		p := pathNamed(name)
		for contender := range strings.SplitSeq(*contenders, ",") {
			all.Go(func() { fmt.Println(name, contender, contest(p, contender)) })
		}
	}
	all.Wait()
}

func pathNamed(name string) path {
	return path{trial.Must(linksim.Named(name)), losses[name], *queue}
}

// A score is what has arrived, in both directions.
type score struct {
	began        time.Time
	bytes, first atomic.Int64

	mu     sync.Mutex
	delays []time.Duration
}

func (s *score) Write(b []byte) (int, error) {
	if time.Since(s.began) < *lasts {
		s.bytes.Add(int64(len(b)))
	}
	if time.Since(s.began) < start {
		s.first.Add(int64(len(b)))
	}
	return len(b), nil
}

// kept holds the streams of finished contests, which the collector would close under their readers.
var kept sync.Map

func contest(p path, contender string) string {
	parts := append(strings.Split(contender, ":"), "")
	through, isGateway := gatewayCalls[parts[0]]
	if len(parts) < 4 || transports[parts[0]] == nil && !isGateway || rules[parts[3]] == nil {
		trial.Check(fmt.Errorf("%q is not TRANSPORT:BULK:LIVE[:RULE]", contender))
	}
	bulk, live := trial.Must(strconv.Atoi(parts[1])), trial.Must(strconv.Atoi(parts[2]))
	a, b := newSite("10.0.0.1"), newSite("10.0.0.2")
	var t tally
	go p.carry(a, b, &t)
	go p.carry(b, a, &t)
	var s *score
	if isGateway {
		s = throughGateways(a, b, through, bulk, live)
	} else {
		s = overStreams(transports[parts[0]](a, b), bulk, live, rules[parts[3]])
	}
	time.Sleep(*lasts)
	wire := [...]int64{t.large.Load(), t.small.Load(), t.dropped.Load()}
	time.Sleep(grace)
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.delays) < 2*int(*lasts / *messageGap) {
		s.delays = append(s.delays, never)
	}
	slices.Sort(s.delays)
	at := func(percent int) float64 { return s.delays[(len(s.delays)-1)*percent/100].Seconds() }
	share := func(bytes int64, of time.Duration) float64 {
		return 100 * 8 * float64(bytes) / of.Seconds() / float64(2*p.BitsPerSecond)
	}
	return fmt.Sprintf("%.1f %.0f, %.1f %.1f %.1f, %.2f %.2f %.2f", share(s.bytes.Load()-s.first.Load(), *lasts-start), share(s.first.Load(), start),
		share(wire[0], *lasts), share(wire[1], *lasts), share(wire[2], *lasts), at(50), at(99), at(100))
}

// overStreams opens bare streams and starts the traffic.
func overStreams(open func() (near, far io.ReadWriter), bulk, live int, rule func(*watched) bool) *score {
	var streams [][2]io.ReadWriter
	for range bulk + live {
		near, far := open()
		streams = append(streams, [2]io.ReadWriter{near, far})
		near, far = open()
		streams = append(streams, [2]io.ReadWriter{far, near})
	}
	s := &score{began: time.Now()}
	lives := make([]*watched, 2*live)
	for i := range lives {
		lives[i] = &watched{stream: streams[2*bulk+i][0]}
	}
	for i, ends := range streams {
		if turn := i/2 - bulk; turn < 0 {
			s.backlog(ends[0], ends[1], func() bool { return rule(lives[i%2]) })
		} else {
			if stream, ok := ends[0].(*quic.Stream); ok {
				stream.SetPriority(0, true)
			}
			go s.trickle(lives[i-2*bulk], ends[1], turn, live)
		}
	}
	kept.Store(s, streams)
	return s
}

// backlog asks for one block after another, as a store does, until time is up.
func (s *score) backlog(from, to io.ReadWriter, yield func() bool) {
	go func() {
		piece := make([]byte, pieceBytes)
		for {
			trial.Must(io.ReadFull(from, []byte{0}))
			for range *blockBytes / pieceBytes {
				for yield() {
					time.Sleep(50 * time.Millisecond)
				}
				trial.Must(from.Write(piece))
			}
		}
	}()
	go func() {
		for time.Since(s.began) < *lasts {
			trial.Must(to.Write([]byte{0}))
			trial.Must(io.CopyN(s, to, int64(*blockBytes)))
		}
	}()
}

// trickle sends every step-th message. A delay counts from when its message was due, however late it left.
func (s *score) trickle(from io.Writer, to io.Reader, first, step int) {
	messageBytes := int64(float64(*liveRate) * messageGap.Seconds())
	each := func(f func(due time.Time)) {
		for i := first; i < int(*lasts / *messageGap); i += step {
			f(s.began.Add(time.Duration(i) * *messageGap))
		}
	}
	go each(func(due time.Time) {
		time.Sleep(time.Until(due))
		trial.Must(from.Write(make([]byte, messageBytes)))
	})
	each(func(due time.Time) {
		trial.Must(io.CopyN(s, to, messageBytes))
		s.mu.Lock()
		defer s.mu.Unlock()
		s.delays = append(s.delays, time.Since(due))
	})
}
