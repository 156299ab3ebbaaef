package store

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/record"
)

const (
	savePatience = 3 * time.Second
	writeBytes   = 8 << 20 // of column.Size; no record joins a write past this
	// hurriedSave is the most records that go to another writer when theirs is only
	// slow. That interleaves logs and doubles records, which a merge then pays for.
	hurriedSave = 64
	// briefSave is the most records that travel apart from uploads, and so wait for none of their calls.
	briefSave = 4
)

// Save returns once stamped records are synced on a majority of their replicas.
// It returns nil if all are, and otherwise an entry for each record. A record
// with an error may still turn out to be held; saving it again is harmless.
func (s *Store) Save(ctx context.Context, records []record.Record) []error {
	return savePointed(ctx, s.Spellings, records, s.saveInParts)
}

func (s *Store) saveInParts(ctx context.Context, records []record.Record) (errs []error) {
	for start := 0; start < len(records); {
		end, size := start, 0
		for ; end < len(records) && size < writeBytes; end++ {
			size += column.Size(&records[end])
		}
		parts := make([]record.Partition, end-start)
		for i := range parts {
			parts[i] = record.PartitionOf(records[start+i].Thing)
		}
		if left, err := s.save(ctx, records[start:end], parts); len(left) > 0 {
			if errs == nil {
				errs = make([]error, len(records))
			}
			failed := setOf(left)
			for i, p := range parts {
				if failed[p] {
					errs[start+i] = err
				}
			}
		}
		start = end
	}
	return errs
}

func (s *Store) save(ctx context.Context, records []record.Record, parts []record.Partition) ([]record.Partition, error) {
	upload := len(records) > hurriedSave
	groups := groupByPartition(parts)
	return peers.Scatter{Peers: s.peers, Patience: savePatience, Loyal: upload, Prefer: s.quickWriter,
		Try: func(ctx context.Context, to *peers.Peer, giveUp peers.GiveUp, some []record.Partition) ([]record.Partition, error) {
			writer, e := s.peer(to.Name), groups.errand(records, some)
			e.movable = !slices.ContainsFunc(some, func(p record.Partition) bool { return !s.hasOtherWriter(p, writer) })
			if err := writer.outbox(len(records) <= briefSave).send(writer, e); err != nil {
				return some, err
			}
			if upload {
				giveUp = (*peers.Peer).Dead
			}
			return e.await(ctx, writer, giveUp).among(some)
		},
	}.Run(ctx, groups.parts)
}

// A grouping is the indexes of some records by partition, so that each of hundreds of writers can pick its own.
type grouping struct {
	parts   []record.Partition // those that have any, in order
	indexes [][]int32          // for each of those
}

func groupByPartition(parts []record.Partition) (g grouping) {
	var counts [record.Partitions]int32
	for _, p := range parts {
		if counts[p]++; counts[p] == 1 {
			g.parts = append(g.parts, p)
		}
	}
	slices.Sort(g.parts)
	g.indexes = make([][]int32, len(g.parts))
	var places [record.Partitions]uint8
	all := make([]int32, len(parts))
	for i, p := range g.parts {
		places[p], g.indexes[i], all = uint8(i), all[:0:counts[p]], all[counts[p]:]
	}
	for i, p := range parts {
		g.indexes[places[p]] = append(g.indexes[places[p]], int32(i))
	}
	return g
}

func (g grouping) of(p record.Partition) []int32 {
	i, _ := slices.BinarySearch(g.parts, p)
	return g.indexes[i]
}

// errand returns one for the records of some of the partitions.
func (g grouping) errand(records []record.Record, some []record.Partition) *errand {
	n := 0
	for _, p := range some {
		n += len(g.of(p))
	}
	e := &errand{records: make([]record.Record, 0, n), parts: make([]record.Partition, 0, n), done: make(chan writeOutcome, 1)}
	for _, p := range some {
		for _, i := range g.of(p) {
			e.records, e.parts, e.size = append(e.records, records[i]), append(e.parts, p), e.size+column.Size(&records[i])
		}
	}
	return e
}

// quickWriter returns a partition's first replica that is not being passed over, if any.
func (s *Store) quickWriter(p record.Partition) string {
	for _, name := range s.layout().Now.Replicas(p) {
		if !s.peer(name).Lagging() {
			return name
		}
	}
	return ""
}

func (s *Store) hasOtherWriter(p record.Partition, but *peer) bool {
	return slices.ContainsFunc(s.layout().Now.Replicas(p), func(name string) bool {
		other := s.peer(name)
		return other != but && !other.Lagging() && !other.Suspect()
	})
}
