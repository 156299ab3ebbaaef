package lease

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A wave is one call down a tree of all the stores. It does three things at once: it hands back the tickets
// of the last wave but one, it polls, and it collects new tickets. So no lease gets more than three waves old.
const (
	wavesInALease = 6
	branches      = 8 // the most that one store calls, while those answer
)

const callWave rpc.Method[wave, echo] = "lease/wave"

type wave struct {
	From     string // the caller's address
	Digest   digest // the caller's
	Ticket   ticket // one of the callee's, since whose arrival the caller has been current
	Rank     int    // of the relay that began the wave
	Below    []string
	Gathered []byte `cbor:",omitempty"` // by an earlier wave: see Rider
}

// An echo says that the callee has the documents which some stores held after the call began. It names itself too.
type echo struct {
	Digest         digest
	Ticket         ticket
	Sound, Doubted []string
	Gathered       []byte `cbor:",omitempty"`
}

// lead begins the waves, for as long as this store is a relay and gets none from one of an earlier rank.
func (h *Holder) lead() {
	var of *placement.Map
	var waves sync.WaitGroup
	defer waves.Wait()
	for rank, leading, rest := -1, false, time.Duration(0); host.Sleep(h.Peers.Context, rest); {
		if m := h.Peers.Layout().Now; m != of {
			of, rank = m, slices.Index(Relays(m), h.Peers.Self)
		}
		rest = h.Board.Lease() / wavesInALease
		if rank < 0 {
			leading, rest = false, h.Board.Lease()
		} else if wait := time.Duration(rank)*rest*3/2 - h.sinceWaveBefore(rank); wait > 0 {
			leading, rest = false, wait
		} else {
			count := 1
			if !leading {
				leading, count = true, 3 // so that the tickets come back before the last leader's leases run low
			}
			w := wave{Rank: rank}
			waves.Go(func() {
				for range count {
					h.beginWave(w)
				}
			})
		}
	}
}

// sinceWaveBefore returns for how long no wave has come from a relay of an earlier rank.
func (h *Holder) sinceWaveBefore(rank int) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(slices.MaxFunc(append([]time.Time{h.began}, h.lastWaves[:rank]...), time.Time.Compare))
}

func (h *Holder) beginWave(w wave) {
	began := h.notePoll()
	if last := h.gathered.Load(); last != nil {
		w.Gathered = *last
	}
	gathered := h.ride(w, h.others(), func(e echo) {
		for _, name := range e.Sound {
			h.Synced(name, began, false)
		}
		for _, name := range e.Doubted {
			h.Synced(name, began, true)
		}
		if h.polledSince(began) {
			h.waved.advance(began)
		}
	})
	h.gathered.Store(&gathered)
}

// ride is spread, and also returns what the Rider has gathered. It calls hear for one echo at a time.
func (h *Holder) ride(w wave, stores []string, hear func(echo)) []byte {
	var mu sync.Mutex
	var below [][]byte
	h.spread(w, stores, func(e echo) {
		mu.Lock()
		defer mu.Unlock()
		below = append(below, e.Gathered)
		hear(e)
	})
	if h.Rider == nil {
		return nil
	}
	h.Rider.Learn(w.Gathered)
	return h.Rider.Gather(below)
}

func (h *Holder) serveWave(ctx context.Context, w wave) (all echo, err error) {
	if err := h.Admit(ctx, w.From); err != nil {
		return all, err
	}
	// Besides backing the ticket, the caller's documents say where the stores below now are.
	if err := h.take(ctx, h.Peers.Get(rpc.Caller(ctx).Node), w.Digest); err != nil {
		return all, err
	}
	h.redeem(w.Ticket)
	if h.mu.Lock(); w.Rank >= 0 && w.Rank < len(h.lastWaves) {
		h.lastWaves[w.Rank] = time.Now()
	}
	h.mu.Unlock()

	all.Gathered = h.ride(w, w.Below, func(e echo) {
		all.Sound, all.Doubted = append(all.Sound, e.Sound...), append(all.Doubted, e.Doubted...)
	})
	if all.Digest, err = h.serveDigest(ctx, request{From: w.From}); all.Digest.Doubted {
		all.Doubted = append(all.Doubted, h.Peers.Self)
	} else {
		all.Sound = append(all.Sound, h.Peers.Self)
	}
	all.Ticket = h.newTicket()
	return all, err
}

// spread divides some stores into branches, and passes a wave to the first of each. If that one is slow to answer, this store
// takes its place. It calls hear for each echo, perhaps for several at once, and not after it has returned.
func (h *Holder) spread(w wave, stores []string, hear func(echo)) {
	var wg sync.WaitGroup
	for branch := range slices.Chunk(stores, max(1, (len(stores)+branches-1)/branches)) {
		wg.Go(func() {
			if e, err := h.awaitEcho(h.Peers.Get(branch[0]), wave{Rank: w.Rank, Below: branch[1:], Gathered: w.Gathered}); err == nil {
				hear(e)
			} else {
				h.spread(w, branch[1:], hear)
			}
		})
	}
	wg.Wait()
}

// awaitEcho gives up soon, since the tickets of other stores are waiting. The call goes on, so a slow store still gets its lease.
func (h *Holder) awaitEcho(p *peers.Peer, w wave) (echo, error) {
	var e echo
	done := make(chan error, 1)
	go func() {
		var err error
		e, err = h.passWave(p, w)
		done <- err
	}()
	levels := time.Duration(1)
	for n := len(w.Below); n > 0; n = (n - 1) / branches {
		levels++
	}
	ctx, cancel := context.WithTimeout(h.Peers.Context, levels*h.Board.Lease()/8)
	defer cancel()
	return peers.Attend(ctx, p, (*peers.Peer).Suspect, func(ctx context.Context) (echo, error) {
		select {
		case err := <-done:
			return e, err
		case <-ctx.Done():
			return echo{}, ctx.Err()
		}
	})
}

func (h *Holder) passWave(p *peers.Peer, w wave) (echo, error) {
	ctx, cancel := context.WithTimeout(h.Peers.Context, callTimeout)
	defer cancel()
	w.From, w.Ticket = h.Address(), h.ticketDue(p.Name)
	w.Digest = h.digest() // after the ticket, which it must bear out
	e, err := peers.Ask(ctx, p, (*peers.Peer).Stalled, callWave, h.serveWave, w)
	if err == nil {
		err = h.take(ctx, p, e.Digest)
	}
	if err == nil { // only now, since its holder may know of a map under which this store's quorum is none
		h.keepTicket(p.Name, e.Ticket)
	}
	return e, err
}
