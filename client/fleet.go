package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/answer"
)

// A fleet is what the clients of one process know about a network's stores.
type fleet struct {
	timeout time.Duration
	connect func() http.RoundTripper
	prober  http.RoundTripper

	learning sync.Mutex
	stores   atomic.Pointer[[]*store] // only ever grows
	routes   routes
	latency  atomic.Int64 // of brief calls to any store, smoothed; zero until there has been one
}

// A store is one store's address and health.
type store struct {
	url       *url.URL
	salt      uint64
	shunned   atomic.Bool  // failed, and has not passed a probe since
	slow      atomic.Bool  // as its last answer said
	roundTrip atomic.Int64 // how long the last connection to it took to open

	mu       sync.Mutex
	answered time.Time     // when it last finished a call, for anyone
	latency  time.Duration // of its calls, smoothed
	penalty  time.Duration // doubles while it passes probes but fails calls
	until    time.Time     // when a shunned store is next probed
	probing  *probe
}

// noteLatency takes the time of a brief call. Of two at once, one may be lost.
func (f *fleet) noteLatency(took time.Duration) {
	mean := cmp.Or(f.latency.Load(), int64(took))
	f.latency.Store(mean + (int64(took)-mean)/8)
}

// A probe is one question to a store, shared by all who wait for it: are you ready?
type probe struct {
	start time.Time
	done  chan struct{}
	ready bool
	late  bool // there was no answer of any kind
}

// ended reports whether the probe has had an answer, even a refused connection.
func (p *probe) ended() bool {
	select {
	case <-p.done:
		return !p.late
	default:
		return false
	}
}

const (
	fewStores    = 5 // up to which each store holds most partitions
	probeTimeout = 3 * time.Second
	firstPenalty = 500 * time.Millisecond
	maxPenalty   = 16 * time.Second
)

func (f *fleet) learn(urls []string) error {
	f.learning.Lock()
	defer f.learning.Unlock()
	var stores []*store
	if known := f.stores.Load(); known != nil {
		stores = slices.Clone(*known)
	}
	for _, text := range urls {
		u, err := parseURL(text)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(stores, func(s *store) bool { return *s.url == *u }) {
			stores = append(stores, &store{url: u, salt: rand.Uint64()})
		}
	}
	f.stores.Store(&stores)
	return nil
}

// URLs returns the stores that the client knows of.
func (c *Client) URLs() []string {
	var urls []string
	for _, s := range *c.stores.Load() {
		urls = append(urls, s.url.String())
	}
	return urls
}

var rankSeed = maphash.MakeSeed()

// pick returns the client's favourite among the stores not yet tried, or nil.
// Ranking by hash keeps a client on one connection, and spreads the clients of
// a failed store evenly over the rest. Slow stores come later, and shunned ones last.
func (c *Client) pick(tried []*store) (best *store) {
	stores := *c.stores.Load()
	discerning, taste := !mostlyDoubted(stores), c.taste.Load()
	var favourite *store
	var bestRank, favouriteRank uint64
	for _, s := range stores {
		if slices.Contains(tried, s) {
			continue
		}
		rank := maphash.Comparable(rankSeed, taste^s.salt) >> 2
		if favourite == nil || rank > favouriteRank {
			favourite, favouriteRank = s, rank
		}
		switch {
		case !discerning, s.shunned.Load():
		case s.slow.Load():
			rank |= 1 << 62
		default:
			rank |= 1 << 63
		}
		if best == nil || rank > bestRank {
			best, bestRank = s, rank
		}
	}
	// Each probe may cost a handshake, so only a store that this client would rather use gets one.
	if best != favourite {
		c.reconsider(favourite)
	}
	return best
}

// noteUpload has the client choose a favourite afresh once its uploads have been turned away several times in a row. Of many
// stores, some are far slower than the rest. If their devices stayed, they would still be waiting when the others were idle.
// A move costs a handshake, so it is not made at the first refusal.
func (c *Client) noteUpload(refused bool) {
	const patience = 3
	if !refused {
		c.refusals.Store(0)
	} else if c.refusals.Add(1)%patience == 0 && len(*c.stores.Load()) > fewStores {
		c.taste.Store(rand.Uint64())
		c.Close()
	}
}

// mostlyDoubted reports whether so many stores of a large network seem bad that all must be busy.
// To crowd onto the rest, over new connections, would only sink those too.
func mostlyDoubted(stores []*store) bool {
	doubted := 0
	for _, s := range stores {
		if s.shunned.Load() || s.slow.Load() {
			doubted++
		}
	}
	return doubted > max(fewStores, len(stores)/2)
}

// reconsider probes a shunned or slow store in the background, once it has served its time.
func (f *fleet) reconsider(s *store) {
	s.mu.Lock()
	now := time.Now()
	due := now.After(s.until)
	if due {
		s.until = now.Add(firstPenalty)
	}
	s.mu.Unlock()
	if due {
		f.probe(s)
	}
}

func (f *fleet) probe(s *store) *probe {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.probing == nil {
		p := &probe{start: time.Now(), done: make(chan struct{})}
		s.probing = p
		go func() {
			p.ready = f.ready(s)
			p.late = !p.ready && time.Since(p.start) >= probeTimeout
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.probing = nil; p.ready {
				s.shunned.Store(false)
			} else if p.late {
				s.penalize()
			}
			close(p.done)
		}()
	}
	return s.probing
}

func (f *fleet) ready(s *store) bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url.String()+"/readyz", nil)
	if err != nil {
		return false
	}
	resp, err := f.prober.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	s.note(resp)
	_, _ = io.CopyN(io.Discard, resp.Body, 4096) // so that the connection is kept
	return resp.StatusCode == http.StatusOK
}

func (s *store) note(resp *http.Response) { s.slow.Store(resp.Header.Get(answer.SlowHeader) != "") }

func (s *store) succeeded(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered, s.penalty = time.Now(), 0
	s.latency += (took - s.latency) / 8
	s.shunned.Store(false)
}

func (s *store) shun() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.shunned.Swap(true) {
		s.penalize()
	}
}

// penalize puts off the next probe for twice as long as the last time. The caller holds s.mu.
func (s *store) penalize() {
	s.penalty = min(max(2*s.penalty, firstPenalty), maxPenalty)
	s.until = time.Now().Add(s.penalty)
}

func (s *store) pace() (answered time.Time, latency time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answered, s.latency
}
