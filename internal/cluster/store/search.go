package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Disks that have all gone back to a snapshot agree with each other. Only something that the network once gave out can show it.

// A clue is such a thing, under the signature of a store whose disk had it. It has one of its fields.
type clue struct {
	Span   *frontier.Span     `cbor:",omitempty"` // of saved reports
	Moment *timekeeper.Moment `cbor:",omitempty"` // of a time token
}

func (s *Store) recalls(c clue) bool {
	if c.Span != nil {
		return len(s.ledger.Lacks(*c.Span)) == 0
	}
	return c.Moment != nil && s.Keeper.Recalls(*c.Moment) == timekeeper.Recalled
}

// A search is what the stores that might recall a clue have said.
type search struct {
	clue
	layout   layout
	signer   string
	replicas [][]string // of which a majority had it, in each map in use
	lacking  map[string]recollection
	away     []string
}

// carryOut asks stores in turn, and reports whether one recalls the clue.
func (s *Store) carryOut(q *search, names []string) (found bool) {
	q.lacking = map[string]recollection{}
	for _, name := range names {
		switch reply, err := s.peer(name).recall(recallRequest{Map: q.layout.ID(), Clue: q.clue}); {
		case err != nil:
			q.away = append(q.away, name)
		case reply.Found:
			return true
		default:
			q.lacking[name] = reply
		}
	}
	return false
}

// byMost reports whether the stores that lack the clue and pass a test are a majority in every map.
func (q *search) byMost(test func(recollection) bool) bool {
	return !slices.ContainsFunc(q.replicas, func(replicas []string) bool {
		return len(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool {
			reply, asked := q.lacking[name]
			return !asked || !test(reply)
		})) < placement.Majority(len(replicas))
	})
}

// lackedByMost reports whether a majority that believes itself whole lacks the clue, so that some disk among them is old.
func (q *search) lackedByMost() bool {
	return q.byMost(func(r recollection) bool { return !r.Refilling })
}

// complete reports whether, besides, no store is left that could have it.
func (q *search) complete() bool { return len(q.away) == 0 && q.lackedByMost() }

// startedBy reports whether the start of any store that answered passes a test.
func (q *search) startedBy(test func(point) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(q.lacking)), func(r recollection) bool { return r.Started != nil && test(*r.Started) })
}

var errUnexplained = fmt.Errorf("%w: reports have been handed back, and a store that may hold them is away", rpc.ErrUnavailable)

// conclude acts on a clue that no store in reach recalls. It fails if the clue must be looked into again, and until
// then must not be stored: a store that is away may still show that only a minority of the disks is old.
func (s *Store) conclude(q *search) error {
	signer, answered := q.lacking[q.signer]
	switch {
	case q.complete() || q.byMost(func(r recollection) bool { return r.Lately }):
		s.declareRollback(q)
		return nil
	case answered && signer.Liable && !signer.Caught:
		_, err := s.peer(q.signer).recall(recallRequest{Map: q.layout.ID(), Clue: q.clue, Signed: true})
		return cmp.Or(err, errUnexplained)
	case signer.Caught && signer.Refilling, !q.lackedByMost():
		return errUnexplained
	}
	return s.suspect(q)
}

// rollbackOf returns the loss that a search has shown. Whatever the wall clocks say, it is dated no earlier than its clue.
func (s *Store) rollbackOf(q *search) metadata.Loss {
	loss := metadata.Loss{Partitions: record.AllPartitions(), Documents: true, RolledBack: true}
	if q.Span != nil {
		loss.Life = uint64(q.Span.Log.Life)
	} else {
		loss.At = q.Moment.Label().Add(time.Second)
	}
	for _, name := range slices.Sorted(maps.Keys(q.lacking)) {
		loss.Disks = append(loss.Disks, diskName(name, incarnation{Disk: q.lacking[name].Life}))
	}
	return loss
}

// declareRollback declares nothing twice: a process is rolled back at most once, as it starts.
func (s *Store) declareRollback(q *search) {
	s.declaring <- struct{}{}
	defer func() { <-s.declaring }()
	loss, state := s.rollbackOf(q), s.Board.State()
	if !slices.ContainsFunc(state.Losses(), func(known metadata.Loss) bool { return known.RolledBack && slices.Equal(known.Disks, loss.Disks) }) {
		s.declare(loss)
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
	Found     bool
	Refilling bool
	Liable    bool // if it signed the clue, its disk is old
	Caught    bool // it doubts its disk for a clue
	Lately    bool // so recently that another store's being caught now is of the same event
	Life      frontier.Life
	Started   *point // see Store
}

func (p *peer) recall(req recallRequest) (recollection, error) {
	ctx, cancel := context.WithTimeout(p.store.ctx, callTimeout)
	defer cancel()
	req.From = p.store.Process.Address()
	return peers.Ask(ctx, p.Peer, (*peers.Peer).Dead, callRecall, p.store.serveRecall, req)
}

func (s *Store) serveRecall(ctx context.Context, req recallRequest) (recollection, error) {
	l, parts := s.layout(), record.AllPartitions()
	if err := cmp.Or(s.Process.CheckEnds(ctx, req.From), s.Process.Moved()); err != nil {
		return recollection{}, err
	}
	r := recollection{Found: s.recalls(req.Clue), Life: s.life, Started: s.started.Load()}
	if span := req.Clue.Span; span != nil {
		parts = []record.Partition{span.Log.Partition}
		r.Liable = l.Settled() && s.ready(l, parts[0])
	} else if req.Clue.Moment != nil {
		r.Liable = s.Keeper.Recalls(*req.Clue.Moment) != timekeeper.TooEarly
	}
	if now := s.layout().ID(); now != req.Map {
		return recollection{}, peers.OtherMap(s.name, now, req.Map)
	}
	r.Caught, r.Lately = s.caughtOut(req.Signed && r.Liable && !r.Found)
	r.Refilling = len(s.standing.uncounted(parts)) > 0
	return r, nil
}

// caughtOut doubts the disk if a clue has just shown it to be old. It returns whether one has, and lately.
func (s *Store) caughtOut(shown bool) (caught, lately bool) {
	const oneEvent = 10 * time.Minute
	st := &s.standing
	st.mu.Lock()
	news := shown && st.caughtAt.IsZero()
	if news {
		st.doubtDisk(s.life)
		st.caughtAt = time.Now()
	}
	at := st.caughtAt
	st.mu.Unlock()
	if news {
		s.noteDamage("the disk lacks what it once sent to a partner or a device")
		s.saveNotes()
	}
	return !at.IsZero(), time.Since(at) < oneEvent
}
