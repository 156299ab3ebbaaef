package fetch

import (
	"bytes"
	"context"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// Release 0.4.0 states no protocol, and makes the same calls as 0.3.0. The one answer in which they always
// differ is a summary, whose basis begins with the rule's version. So a partner that has stated no protocol
// is asked for a summary of nothing.

// oldestRule is that of release 0.4.0.
const oldestRule = 6

// A release is what one store has found out about a partner's.
type release struct {
	mu              sync.Mutex
	asking          bool
	askedAt         time.Time
	turn            int
	tooOld, settled bool          // a partner that will do is not asked again
	tried           chan struct{} // closed when the first question has ended
}

// CheckRelease returns rpc.ErrTooOld for a partner that has shown itself to run a release before 0.4.0. It waits
// only for its first question. A partner that gives no answer passes, and is asked again at a later call.
func (c *Client) CheckRelease(ctx context.Context, partner string) error {
	const again = 5 * time.Second
	if c.Board.State().StatedProtocol(partner) > metadata.Protocol2 {
		return nil
	}
	v, _ := c.releases.LoadOrStore(partner, &release{tried: make(chan struct{})})
	r := v.(*release)
	r.mu.Lock()
	if !r.settled && !r.asking && time.Since(r.askedAt) > again {
		r.asking = true
		go c.askRelease(context.WithoutCancel(ctx), partner, r)
	}
	r.mu.Unlock()
	select {
	case <-r.tried:
	case <-ctx.Done():
		return ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tooOld {
		return rpc.ErrTooOld
	}
	return nil
}

func (c *Client) askRelease(ctx context.Context, partner string, r *release) {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience<<min(r.turn, 3))
	defer cancel()
	// The partner's first call can come before this store has heard that the link is up.
	for changed := c.Routes.Changed(); len(c.Routes.Gateways(partner)) == 0 && host.Pause(ctx, patience, changed); {
		changed = c.Routes.Changed()
	}
	basis, answered := c.emptyBasis(ctx, summarysync.Key{Origin: partner, Partition: record.Partition(r.turn % record.Partitions)}, r.turn)
	r.mu.Lock()
	defer r.mu.Unlock()
	if answered {
		r.settled = bytes.HasPrefix(basis[:], []byte("rul")) && basis[3] >= oldestRule
		r.tooOld = !r.settled
	}
	if r.turn == 0 {
		close(r.tried)
	}
	r.asking, r.askedAt, r.turn = false, time.Now(), r.turn+1
}

// emptyBasis returns the basis of an origin's summary of no records.
func (c *Client) emptyBasis(ctx context.Context, key summarysync.Key, turn int) (_ summarysync.Basis, answered bool) {
	way, linked := c.WayTo(key, nil, turn)
	if !linked || way.Network != key.Origin {
		return summarysync.Basis{}, false
	}
	nothing := summarysync.Request{Scope: summarysync.Scope{Key: key}, Tiers: summarysync.Urgent, Most: summarysync.MostBody}
	stream, err := CallUrgent.Open(ctx, c.Endpoint(way), Request{Pieces: []summarysync.Request{nothing}})
	if err != nil {
		return summarysync.Basis{}, false
	}
	defer stream.Close()
	var h pieceHeader
	err = rpc.Receive(stream, &h)
	return h.Signed.Basis, err == nil && h.Declined == ""
}
