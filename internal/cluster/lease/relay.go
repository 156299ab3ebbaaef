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

// The pace without waves, in parts of a lease. A relay that is asked polls every third. Its answers go out together, so the
// stores ask again together, just before the next poll, and no lease gets half used.
const (
	pollEvery       = 3
	askAhead        = 16
	urgentPollEvery = 32
)

// pollEachStore bounds the calls of a relay that is being hurried. A relay is mostly late because it
// is busy. If that multiplied its work, it would stay late, and so be hurried for as long as the rush lasted.
const pollEachStore = 4 * time.Millisecond

const mostRelays = 3

// Relays returns the stores of a map that poll for the others, in the order in which they are
// tried. They are in different zones if they can be, and hold partitions, which a store that has
// been replaced does not. They come from the map's end, as other duties fall on its start.
// A network of few stores has none.
func Relays(m *placement.Map) (names []string) {
	if len(m.Stores) <= peers.FewStores {
		return nil
	}
	var zones []string
	for _, anyZone := range []bool{false, true} {
		for _, node := range slices.Backward(m.Stores) {
			if len(names) == mostRelays {
				return names
			}
			holds := func(replicas []string) bool { return slices.Contains(replicas, node.Name) }
			if (anyZone || node.Zone == "" || !slices.Contains(zones, node.Zone)) && !slices.Contains(names, node.Name) && slices.ContainsFunc(m.Partitions[:], holds) {
				names, zones = append(names, node.Name), append(zones, node.Zone)
			}
		}
	}
	return names
}

// Run keeps the lease of a store among many from running low, until the peers' context ends. If the waves
// do not see to that, it asks the first relay that will give one. It never polls in a relay's place.
func (h *Holder) Run() {
	var leading sync.WaitGroup
	defer leading.Wait()
	leading.Go(h.lead)
	var of *placement.Map
	var relays []string
	rest := func() time.Duration { lease := h.Board.Lease(); return lease/pollEvery - lease/askAhead }
	for host.Sleep(h.Peers.Context, rest()) {
		if m := h.Peers.Layout().Now; m != of {
			of, relays = m, Relays(m)
		}
		h.relayed.Store(h.waved.reaches(time.Now().Add(-h.Board.Lease()*7/12)) || slices.ContainsFunc(relays, func(name string) bool {
			p := h.Peers.Get(name)
			return !p.Out() && h.askRelay(p, false) == nil
		}))
	}
}

// An outcome is what came of asking the relays.
type outcome int

const (
	granted  outcome = iota
	withheld         // they have no quorum, and this store would most likely find none
	unhelped         // this store should poll
)

// askRelays asks all the relays at once. If every store of a large network polled whenever that was
// busy or starting, they would sink it. So this waits for a relay that is only slow, and for a
// while takes the word of one that has no quorum.
func (h *Holder) askRelays() outcome {
	relays := Relays(h.Peers.Layout().Now)
	errs := make(chan error, len(relays))
	for _, name := range relays {
		go func() { errs <- h.askRelay(h.Peers.Get(name), true) }()
	}
	answered := false
	for range relays {
		err := <-errs
		if err == nil {
			return granted
		}
		answered = answered || rpc.Answered(err)
	}
	if since := h.refusedSince.Load(); answered && since != nil && time.Since(*since) < 16*h.Peers.Slack() {
		return withheld
	}
	return unhelped
}

const callRelay rpc.Method[request, digest] = "lease/relay"

func (h *Holder) askRelay(p *peers.Peer, urgent bool) (err error) {
	ctx, cancel := context.WithTimeout(h.Peers.Context, callTimeout)
	defer cancel()
	asked, req := time.Now(), request{h.Address(), urgent}
	var theirs digest
	if urgent || p.Self() {
		theirs, err = peers.Ask(ctx, p, (*peers.Peer).Stalled, callRelay, h.serveRelay, req)
	} else {
		// A relay holds this call, so it is not watched: every store would be pinging it.
		overdue := time.AfterFunc(h.Board.Lease()/pollEvery+h.Board.Lease()/askAhead, func() { p.Probe(); cancel() })
		theirs, err = peers.Call(ctx, p, callRelay, req)
		overdue.Stop()
	}
	if err == nil {
		err = h.take(ctx, p, theirs)
	}
	if err == nil {
		h.current.advance(asked)
		h.refusedSince.Store(nil)
	} else if rpc.Answered(err) {
		h.refusedSince.CompareAndSwap(nil, &asked)
	}
	return err
}

// serveRelay answers once this store has polled since the request came. Many requests share a poll.
func (h *Holder) serveRelay(ctx context.Context, req request) (digest, error) {
	arrived, gap := time.Now(), h.Board.Lease()/pollEvery
	if req.Urgent {
		gap = min(gap, max(h.Board.Lease()/urgentPollEvery, time.Duration(len(h.Peers.Layout().Now.Stores))*pollEachStore))
	}
	if err := h.Admit(ctx, req.From); err != nil {
		return digest{}, err
	}
	for !h.polled.reaches(arrived) {
		h.mu.Lock()
		due := h.lastPoll.Add(gap)
		h.mu.Unlock()
		if !host.Sleep(ctx, time.Until(due)) {
			return digest{}, ctx.Err()
		} else if h.polled.reaches(arrived) {
			break
		}
		select {
		case r := <-h.joinPoll(time.Now()):
			if r.Err != nil {
				return digest{}, r.Err
			}
		case <-ctx.Done():
			return digest{}, ctx.Err()
		}
	}
	return h.serveDigest(ctx, req)
}
