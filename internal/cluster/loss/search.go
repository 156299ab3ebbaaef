package loss

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
)

// Disks that have all gone back to a snapshot agree with each other. Only something that the network once gave out can show it.

// A clue is such a thing, under the signature of a store whose disk had it. It has one of its fields.
type clue struct {
	Span   *frontier.Span     `cbor:",omitempty"` // of saved reports
	Moment *timekeeper.Moment `cbor:",omitempty"` // of a time token
}

func (t *Tracker) recalls(c clue) bool {
	if c.Span != nil {
		return len(t.Ledger.Lacks(*c.Span)) == 0
	}
	return c.Moment != nil && t.Keeper.Recalls(*c.Moment) == timekeeper.Recalled
}

// partitions returns those whose holders might recall the clue. Every store follows the time.
func (c clue) partitions() []record.Partition {
	if c.Span != nil {
		return []record.Partition{c.Span.Log.Partition}
	}
	return record.AllPartitions()
}

// A search is what the stores that might recall a clue have said.
type search struct {
	clue
	layout    peers.Layout
	signer    string
	replicas  [][]string // of which a majority had it, in each map in use
	lacking   map[string]recollection
	away      []string
	recalling []string
	only      []record.Partition // those that it shows to be old, if not all
}

// carryOut asks stores in turn, and reports whether one recalls the clue. For a moment it asks them all, as each speaks only for its own partitions.
func (t *Tracker) carryOut(q *search, names []string) (found bool) {
	q.lacking, q.recalling = map[string]recollection{}, nil
	for _, name := range names {
		switch reply, err := t.recall(name, recallRequest{Map: q.layout.ID(), Clue: q.clue}); {
		case err != nil:
			q.away = append(q.away, name)
		case reply.Found && q.Span != nil:
			return true
		case reply.Found:
			q.recalling = append(q.recalling, name)
		default:
			q.lacking[name] = reply
		}
	}
	return len(q.recalling) > 0
}

// askWithFormer is carryOut for some stores, and for every other that a map has ever given one of the clue's partitions.
// One that is in no map in use cannot be asked, so it is away until it has handed over or been retired.
func (t *Tracker) askWithFormer(q *search, present []string) (found bool) {
	state := t.Board.State()
	var ever, former []string
	for _, p := range q.partitions() {
		ever = append(ever, state.EverHeld(p)...)
	}
	slices.Sort(ever)
	q.away = nil
	for _, name := range slices.Compact(ever) {
		switch {
		case slices.Contains(present, name):
		case q.layout.Address(name) != "":
			former = append(former, name)
		case !state.HasHandedOver(name) && slices.ContainsFunc(state.Keys(), func(k metadata.Key) bool { return k.Node == name && !k.Retired }):
			q.away = append(q.away, name)
		}
	}
	// Former replicas come first, since copies move from them to the present ones.
	return t.carryOut(q, slices.Concat(former, present))
}

// byMost reports whether the stores that lack the clue and pass a test are a majority in every map.
func (q *search) byMost(test func(recollection) bool) bool {
	return !slices.ContainsFunc(q.replicas, func(replicas []string) bool { return !q.byMostOf(replicas, test) })
}

func (q *search) byMostOf(replicas []string, test func(recollection) bool) bool {
	return len(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool {
		reply, asked := q.lacking[name]
		return !asked || !test(reply)
	})) >= placement.Majority(len(replicas))
}

// lackedByMost reports whether a majority that believes itself whole lacks the clue, so that some disk among them is old.
func (q *search) lackedByMost() bool {
	return q.byMost(func(r recollection) bool { return !r.Refilling })
}

// complete reports whether, besides, no store is left that could have it.
func (q *search) complete() bool { return len(q.away) == 0 && q.lackedByMost() }

// startedBy reports whether the start of any store that answered passes a test.
func (q *search) startedBy(test func(watermark.Point) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(q.lacking)), func(r recollection) bool { return r.Started != nil && test(*r.Started) })
}

var errUnexplained = fmt.Errorf("%w: reports have been handed back, and a store that may hold them is away", rpc.ErrUnavailable)

// conclude acts on a clue that no store in reach recalls. It fails if the clue must be looked into again, and until
// then must not be stored: a store that is away may still show that only a minority of the disks is old.
func (t *Tracker) conclude(q *search) error {
	signer, answered := q.lacking[q.signer]
	switch {
	case q.complete() || q.byMost(func(r recollection) bool { return r.Lately }):
		t.declareRollback(q)
		return nil
	case answered && signer.Liable && !signer.Caught:
		return t.catchSigner(q)
	case signer.Caught && signer.Refilling, !q.lackedByMost():
		return errUnexplained
	}
	return t.suspect(q)
}

// catchSigner has the signer doubt its disk. It fails, since the clue must be looked into again.
func (t *Tracker) catchSigner(q *search) error {
	_, err := t.recall(q.signer, recallRequest{Map: q.layout.ID(), Clue: q.clue, Signed: true})
	return cmp.Or(err, errUnexplained)
}

// rollbackOf returns the loss that a search has shown. Whatever the wall clocks say, it is dated no earlier than its clue.
func (t *Tracker) rollbackOf(q *search) metadata.Loss {
	loss := metadata.Loss{Partitions: record.AllPartitions(), Documents: true, RolledBack: true}
	if q.only != nil {
		loss.Partitions = q.only
	}
	if q.Span != nil {
		loss.Life = uint64(q.Span.Log.Life)
	} else {
		loss.At = q.Moment.Label().Add(time.Second)
	}
	for _, name := range slices.Sorted(maps.Keys(q.lacking)) {
		loss.Disks = append(loss.Disks, standing.DiskName(name, quorum.Incarnation{Disk: q.lacking[name].Life}))
	}
	return loss
}

// declareRollback declares nothing twice: a process is rolled back at most once, as it starts.
func (t *Tracker) declareRollback(q *search) {
	t.declaring <- struct{}{}
	defer func() { <-t.declaring }()
	loss, state := t.rollbackOf(q), t.Board.State()
	if !slices.ContainsFunc(state.Losses(), func(known metadata.Loss) bool { return known.RolledBack && slices.Equal(known.Disks, loss.Disks) }) {
		t.declare(loss)
	}
}

// callRecall asks a store whether it recalls a clue.
const callRecall rpc.Method[recallRequest, recollection] = "store/recall"

type recallRequest struct {
	From   string // see checkEnds
	Map    placement.ID
	Clue   clue
	Signed bool // by the store that is asked, which is to doubt its disk if it is liable
}

type recollection struct {
	Found       bool
	Refilling   bool
	Liable      bool // if it signed the clue, its disk is old
	Unconfirmed bool // it has yet to catch up with some replica in this life
	Caught      bool // it doubts its disk for a clue
	Lately      bool // so recently that another store's being caught now is of the same event
	Life        frontier.Life
	Started     *watermark.Point // see Tracker
}

func (t *Tracker) recall(store string, req recallRequest) (recollection, error) {
	ctx, cancel := context.WithTimeout(t.Peers.Context, peers.CallTimeout)
	defer cancel()
	req.From = t.Process.Address()
	return peers.Ask(ctx, t.Peers.Get(store), (*peers.Peer).Dead, callRecall, t.serveRecall, req)
}

func (t *Tracker) serveRecall(ctx context.Context, req recallRequest) (recollection, error) {
	l, parts := t.Peers.Layout(), req.Clue.partitions()
	if err := cmp.Or(t.Process.CheckEnds(ctx, req.From), t.Process.Moved()); err != nil {
		return recollection{}, err
	}
	if req.Clue.Moment != nil && !t.recalls(req.Clue) {
		// A store that stamps nothing can be seconds behind, and more after a jump of the clocks.
		soon, cancel := context.WithTimeout(ctx, 250*time.Millisecond)
		_, _ = t.Keeper.Now(soon)
		cancel()
	}
	r := recollection{Found: t.recalls(req.Clue), Life: t.Life, Started: t.started.Load()}
	if req.Clue.Span != nil {
		r.Liable = l.Settled() && t.Standing.Ready(l, parts[0])
	} else if req.Clue.Moment != nil {
		r.Liable = t.Keeper.Recalls(*req.Clue.Moment) != timekeeper.TooEarly
	}
	if now := t.Peers.Layout().ID(); now != req.Map {
		return recollection{}, peers.OtherMap(t.Peers.Self, now, req.Map)
	}
	r.Caught, r.Lately = t.Standing.CaughtOut(req.Signed && r.Liable && !r.Found)
	r.Refilling, r.Unconfirmed = len(t.Standing.Uncounted(parts)) > 0, len(t.Standing.Unconfirmed(parts)) > 0
	return r, nil
}
