package main

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"example.org/entente/internal/model/record"
	"example.org/entente/journal/experiments/trial"
)

// A raftNode runs one Raft group for each partition. The groups share one file
// and its syncs, and write to it asynchronously, as a tuned store would.
type raftNode struct {
	*node
	groups  [record.Partitions]group
	ballots [record.Partitions][2]uint64 // the term and vote last written
	touched map[int]bool
	waiting map[uint64]*write
}

type group struct {
	*raft.RawNode
	storage *raft.MemoryStorage
}

type (
	tick     struct{}
	envelope struct {
		partition int
		message   *raftpb.Message
	}
)

// newRaft elects after 10 to 20 silent heartbeats, the ratio that the library suggests.
func newRaft(heartbeat time.Duration) func(context.Context, *node) protocol {
	return func(ctx context.Context, n *node) protocol {
		r := &raftNode{node: n, touched: map[int]bool{}, waiting: map[uint64]*write{}}
		for p := range r.groups {
			storage := raft.NewMemoryStorage()
			trial.Check(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
				Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
			}}))
			r.groups[p] = group{trial.Must(raft.NewRawNode(&raft.Config{
				ID: uint64(n.index + 1), HeartbeatTick: 1, ElectionTick: 10, Storage: storage, Applied: 1,
				MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, PreVote: true, CheckQuorum: true,
				AsyncStorageWrites: true, DisableProposalForwarding: true,
				Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
			})), storage}
			if p%nodes == n.index {
				trial.Check(r.groups[p].Campaign())
			}
		}
		go func() {
			for ticks := time.Tick(heartbeat); ctx.Err() == nil; <-ticks {
				n.inbox <- tick{}
			}
		}()
		return r
	}
}

func (r *raftNode) handle(message any) {
	switch m := message.(type) {
	case tick:
		for p, g := range r.groups {
			g.Tick()
			r.touched[p] = true
		}
	case envelope:
		_ = r.groups[m.partition].Step(m.message) // a stale message is an error, and harmless
		r.touched[m.partition] = true
	case *write:
		g := r.groups[m.partition]
		if g.Propose(append(binary.BigEndian.AppendUint64(nil, m.id), m.rows...)) == nil {
			r.waiting[m.id], r.touched[m.partition] = m, true
		} else if leader := g.BasicStatus().Lead; leader != raft.None {
			r.cluster.send(int(leader-1), m)
		}
	}
}

func (r *raftNode) flush() {
	for len(r.touched) > 0 {
		for p := range r.touched {
			delete(r.touched, p)
			if g := r.groups[p]; g.HasReady() {
				r.route(p, g.Ready().Messages)
			}
		}
	}
}

func (r *raftNode) route(p int, messages []*raftpb.Message) {
	g := r.groups[p]
	for _, m := range messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			var bytes []byte
			for _, e := range m.Entries {
				bytes = append(bytes, e.Data...)
			}
			// A new term or vote must be durable; a commit index alone need not be.
			if ballot := [2]uint64{m.GetTerm(), m.GetVote()}; m.GetTerm() != 0 && ballot != r.ballots[p] {
				r.ballots[p] = ballot
				bytes = binary.AppendUvarint(binary.AppendUvarint(bytes, m.GetTerm()), m.GetVote())
			}
			r.disk <- job{bytes, func() {
				trial.Check(g.storage.Append(m.Entries))
				r.route(p, m.Responses)
			}}
		case raft.LocalApplyThread:
			for _, e := range m.Entries {
				if len(e.Data) > 0 {
					if w := r.waiting[binary.BigEndian.Uint64(e.Data)]; w != nil {
						delete(r.waiting, w.id)
						w.saved <- r.index
					}
				}
			}
			r.route(p, m.Responses)
		case uint64(r.index + 1):
			r.handle(envelope{p, m})
		default:
			r.cluster.send(int(m.GetTo()-1), envelope{p, m})
		}
	}
}
