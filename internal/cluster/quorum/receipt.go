package quorum

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// A Receipt is a replica's word that it has synced what it was sent.
//
// It counts only while that disk lives. A store that has lost its disk refills from
// another member of each majority. That member either has the spans by then and passes
// them on, or names the new incarnation in its own receipt, which voids the old one's.
type Receipt struct {
	Mark        Mark
	Uncounted   []record.Partition // for which it is old, and so is part of no majority
	Incarnation Incarnation        // before the sync
	Seen        Incarnations       `cbor:",omitempty"` // after it
}

// A Mark is how far a store had got. Its peers remember its marks, and so can show that its disk has gone back.
// The zero mark says nothing.
type Mark struct {
	_      struct{} `cbor:",toarray"`
	Doubts uint64   // see notes
	At     logstore.Mark
}

// An Incarnation is a stretch of time in which a store's disk keeps all that it has
// acknowledged. A restart does not end one. The zero incarnation is a provisioned disk's.
type Incarnation struct {
	_      struct{}      `cbor:",toarray"`
	Disk   frontier.Life // when the whole disk was last put in doubt
	Losses uint64        // rises whenever a part of it has been since. An earlier release raised it to the time
}

// endedBy reports whether the disk that was at i has lost something by the time of later.
func (i Incarnation) endedBy(later Incarnation) bool {
	return later != Incarnation{} && (later.Disk != i.Disk || later.Losses > i.Losses)
}

// Incarnations is those that peers last gave, by name. It is replaced, never changed.
type Incarnations map[string]Incarnation

// Void returns the receipt, void for each partition of which something is lacking.
func (r Receipt) Void(lacking []frontier.Span) Receipt {
	r.Uncounted = slices.Concat(r.Uncounted, Partitions(lacking))
	return r
}

// Promptly makes a call for a receipt, which is worth nothing if it is read late.
func Promptly[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, peers.CallTimeout)
	defer cancel()
	start := time.Now()
	reply, err := call(ctx)
	if err == nil && time.Since(start) > peers.CallTimeout {
		// This store was paused, and the peer may have lost its disk since it answered.
		err = context.DeadlineExceeded
	}
	return reply, err
}
