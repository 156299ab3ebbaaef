package lease

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
)

const callTimeout = 8 * time.Second

const callDigest rpc.Method[request, digest] = "lease/digest"

type request struct {
	From   string // the caller's address
	Urgent bool   `cbor:",omitempty"` // of a relay: the caller's lease is running out
}

// A digest describes the documents that a store holds now.
type digest struct {
	Governance uint64
	Process    uint64
	Doubted    bool `cbor:",omitempty"`
}

func (h *Holder) digest() digest {
	doubted := h.Doubted() // before the documents that must bear it out
	return digest{h.Board.Governance(), h.process, doubted}
}

func (h *Holder) serveDigest(ctx context.Context, req request) (digest, error) {
	return h.digest(), h.Admit(ctx, req.From)
}

// synced says that this store has all the documents that another held at a time.
type synced struct {
	asOf    time.Time
	doubted bool // the other may have lacked one that it acknowledged
}

// Synced notes that this store has all the governing documents that another held at a time.
// Among a few stores repair does that so often that the lease costs no calls.
func (h *Holder) Synced(store string, asOf time.Time, doubted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if asOf.After(h.syncs[store].asOf) {
		h.syncs[store] = synced{asOf, doubted}
	}
}

// polledSince reports whether this store has synced with a quorum of each map since a time.
func (h *Holder) polledSince(t time.Time) bool {
	if h.polled.reaches(t) {
		return true
	}
	at, doubted := time.Now(), h.Doubted()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.syncs[h.Peers.Self] = synced{at, doubted}
	for _, m := range h.Peers.Layout().Maps() {
		if since := h.quorumSince(m); since.Before(at) {
			at = since
		}
	}
	h.current.advance(at)
	h.polled.advance(at)
	return !at.Before(t)
}

// quorumSince returns the latest time since which this store has synced with a sound quorum of a map's stores, or else with all that hold a partition.
func (h *Holder) quorumSince(m *placement.Map) (since time.Time) {
	latestFirst := func(a, b placement.Node) int { return h.syncs[b.Name].asOf.Compare(h.syncs[a.Name].asOf) }
	sound := m.Poll()
	for _, node := range slices.SortedFunc(slices.Values(m.Stores), latestFirst) {
		s := h.syncs[node.Name]
		if since = s.asOf; s.doubted {
			sound.Doubt(node.Name)
		}
		if !s.doubted && sound.Count(node.Name) || sound.Complete() {
			break
		}
	}
	return since
}

// joinPoll begins a poll, unless one is under way.
func (h *Holder) joinPoll(since time.Time) <-chan singleflight.Result {
	return h.polls.DoChan("", func() (any, error) { return nil, h.poll(since) })
}

func (h *Holder) notePoll() (began time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lastPoll = time.Now()
	return h.lastPoll
}

// poll syncs with the other stores, until this one is current as of a time.
func (h *Holder) poll(since time.Time) error {
	h.notePoll()
	others := h.others()
	var short []*placement.Poll // the maps of which too few stores have answered
	for _, m := range h.Peers.Layout().Maps() {
		if answered := m.Poll(); len(m.Stores) > peers.FewStores && !answered.Count(h.Peers.Self) {
			short = append(short, answered)
		}
	}
	done := make(chan string, len(others))
	for _, name := range others {
		go func() {
			h.syncWith(h.Peers.Get(name))
			done <- name
		}()
	}
	// polledSince sorts all the stores, so among many it waits until there can be a quorum.
	for range others {
		if len(short) == 0 && h.polledSince(since) {
			return nil
		}
		name := <-done
		short = slices.DeleteFunc(short, func(answered *placement.Poll) bool { return answered.Count(name) })
	}
	if !h.polledSince(since) {
		return h.errNoQuorum()
	}
	return nil
}

// others returns the stores of the maps in use, but for this one.
func (h *Holder) others() (names []string) {
	seen := map[string]bool{h.Peers.Self: true}
	for _, m := range h.Peers.Layout().Maps() {
		for _, node := range m.Stores {
			if !seen[node.Name] {
				seen[node.Name], names = true, append(names, node.Name)
			}
		}
	}
	return names
}

func (h *Holder) syncWith(p *peers.Peer) {
	ctx, cancel := context.WithTimeout(h.Peers.Context, callTimeout)
	defer cancel()
	asked := time.Now()
	theirs, err := peers.Ask(ctx, p, (*peers.Peer).Stalled, callDigest, nil, request{From: h.Address()})
	if err == nil && h.take(ctx, p, theirs) == nil {
		h.Synced(p.Name, asked, theirs.Doubted)
	}
}

// take returns once this store holds all the documents of a peer's digest.
func (h *Holder) take(ctx context.Context, p *peers.Peer, theirs digest) error {
	if p.Self() || theirs.Governance == h.Board.Governance() {
		return nil
	}
	now, err := peers.Attend(ctx, p, (*peers.Peer).Stalled, func(ctx context.Context) (digest, error) {
		if err := cmp.Or(h.Board.TakeFrom(ctx, p.Endpoint()), ctx.Err()); err != nil {
			return digest{}, err
		}
		return peers.Call(ctx, p, callDigest, request{From: h.Address()})
	})
	if err == nil && now.Process != theirs.Process { // it may have come back with an old disk
		return rpc.ErrUnavailable
	}
	return err
}
