package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/logstore"
)

// A partner's report reaches the replicas at different moments. So that no default read lacks one which an earlier read
// showed, a read treats imports as it does home's logs: it first takes what a majority has, and last sees that a majority
// has what it showed. The barrier's own comparison tells of both, so replicas that agree make no further call.
//
// Neither step fails a read, since the origin still has the reports. Nor do they cover a backlog whose
// importer is still waiting for this replica's pass. The import points say how far that has come; see HavingSeen.

const (
	// importPatience is how long a read waits for imports to be copied.
	importPatience = time.Second
	// importRecords is the most that it fetches from one replica.
	importRecords = 20_000
)

func (s *Store) isImported(log frontier.Log) bool { return !s.isHome(log) }

func isBacklog(span frontier.Span) bool { return span.Len() >= logstore.ManyRecords }

// otherImports is a replica's answer for a partition in which its imports are not the caller's.
type otherImports struct {
	Partition record.Partition
	Summary   frontier.Summary
	Offers    []frontier.Span
}

// importsOtherThan compares this store's imports with a caller's.
func (s *Store) importsOtherThan(h holding) (others []otherImports) {
	for i, p := range h.Partitions {
		if mine := s.ledger.View(p, s.isImported); !slices.Equal(mine.Summary, h.Summaries[i]) {
			others = append(others, otherImports{p, mine.Summary, mine.Beyond(h.Summaries[i])})
		}
	}
	return others
}

// lacks returns what the replica lacks of the imports that it was compared with.
func (o otherImports) lacks(compared frontier.Frontier) (spans []frontier.Span) {
	offered := map[frontier.Log]frontier.Ranges{}
	for _, span := range o.Offers {
		offered[span.Log] = offered[span.Log].Plus(span.Range)
	}
	for _, span := range compared.Beyond(o.Summary) {
		spans = append(spans, offered[span.Log].Lacks(span.Range).Spans(span.Log)...)
	}
	return spans
}

// importGaps is how the replicas that one read's barrier met differ from this store in their imports.
type importGaps struct {
	before map[record.Partition]frontier.Frontier // this store's, before the barrier

	mu       sync.Mutex
	offers   map[*peer][]frontier.Span
	unshared []frontier.Span // which this store has, and one of them lacks
}

func (s *Store) importsOf(parts []record.Partition) map[record.Partition]frontier.Frontier {
	all := make(map[record.Partition]frontier.Frontier, len(parts))
	for _, p := range parts {
		all[p] = s.frontier(p, s.isImported)
	}
	return all
}

// note takes in a meeting with a peer. Nil gaps are those of a barrier that is only for home's logs.
func (g *importGaps) note(p *peer, m *meeting, parts partitionSet) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range m.reply.OtherImports {
		if parts[o.Partition] {
			g.offers[p], g.unshared = append(g.offers[p], o.Offers...), append(g.unshared, o.lacks(m.imported[o.Partition])...)
		}
	}
}

// beginRead brings this store up to date for a default read. Unless the reader insists, one that lacks imports leaves it to another.
func (s *Store) beginRead(ctx context.Context, l layout, parts []record.Partition, seen *reach, insist bool) (*importGaps, error) {
	if err := s.Current(ctx); err != nil {
		return nil, err
	}
	s.Keeper.AwaitEstimate(ctx)
	gaps := &importGaps{before: s.importsOf(parts), offers: map[*peer][]frontier.Span{}}
	if err := s.catchUp(ctx, l, parts, gaps); err != nil {
		return nil, err
	}
	if !s.closeGaps(ctx, l, gaps) && !insist {
		return nil, peers.NotReady(s.name)
	}
	return gaps, s.catchUpWithBacklog(ctx, l, parts, seen)
}

// closeGaps takes the imports that the barrier found elsewhere, and reports whether it could.
func (s *Store) closeGaps(ctx context.Context, l layout, gaps *importGaps) bool {
	for p, offers := range gaps.offers {
		lacking := s.ledger.Lacks(offers...)
		if s.activity.merging() {
			lacking = slices.DeleteFunc(lacking, func(span frontier.Span) bool {
				return isBacklog(span) && s.passes.underWay[span.Log.Partition].Load() > 0
			})
		}
		if !s.takeImports(ctx, l, p, lacking) {
			return false
		}
	}
	return true
}

// takeImports fetches as many of some spans as a read can wait for, the urgent and the small first. It reports whether all are now held.
func (s *Store) takeImports(ctx context.Context, l layout, from *peer, lacking []frontier.Span) bool {
	slices.SortFunc(lacking, func(a, b frontier.Span) int {
		return cmp.Or(cmp.Compare(a.Log.Lane, b.Log.Lane), cmp.Compare(a.Len(), b.Len()))
	})
	var wanted []frontier.Span
	room := importRecords
	for _, span := range lacking {
		if span.Len() <= room {
			wanted, room = append(wanted, span), room-span.Len()
		}
	}
	if len(wanted) > 0 {
		ctx, cancel := context.WithTimeout(ctx, importPatience)
		defer cancel()
		s.saveDocuments(ctx)
		_ = s.pull(ctx, l, from, wanted) // what is still lacking shows below
	}
	return len(s.ledger.Lacks(lacking...)) == 0
}

// shareImports has a majority take the imports that a read may have shown, unless its barrier found them there.
func (s *Store) shareImports(ctx context.Context, l layout, gaps *importGaps) {
	spans := gaps.unshared
	for p, before := range gaps.before {
		spans = append(spans, s.ledger.ShownImports(p).Minus(before)...)
	}
	spans = slices.DeleteFunc(spans, func(span frontier.Span) bool { return isBacklog(span) || !s.othersKeep(l, span.Log.Partition) })
	if len(spans) > 0 {
		ctx, cancel := context.WithTimeout(ctx, importPatience)
		defer cancel()
		_, _ = s.unconfirmed(ctx, l, spans, (*peers.Peer).Suspect, true) // a closure is better shown than held back
	}
}
