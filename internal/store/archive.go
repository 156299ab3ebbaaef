package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"example.org/entente/internal/cluster/loss"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/leaving"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

// Archives is a store's side of writing and loading an archive: the parts that run where the data is.
type Archives struct {
	Catalog *catalog.Catalog
	Leaving *leaving.Lister
	Peers   *peers.Table
	store   *Store
}

// ArchivesOf returns a store's Archives.
func ArchivesOf(s *Store) Archives { return Archives{s.catalog, s.leaving, s.peers, s} }

func (a Archives) register(home *http.ServeMux) {
	a.pageQuery().Register(a.store, home)
	a.loadQuery().Register(a.store, home)
	a.tallyQuery().Register(a.store, home)
	a.copyQuery().Register(a.store, home)
	a.substituteQuery().Register(a.store, home)
	a.summarisedQuery().Register(a.store, home)
	a.summaryQuery().Register(a.store, home)
	a.loadSummaryQuery().Register(a.store, home)
}

// Blocks returns sealed blocks for the first of some spans of one partition, if it can from the store that is named.
func (a Archives) Blocks(ctx context.Context, prefer string, spans []frontier.Span) ([]block.Block, error) {
	pages, _, err := a.pageQuery().AskWith(ctx, a.store, partitionsOf(spans[:1]), ReadOptions{Prefer: func(record.Partition) string { return prefer }}, spans)
	return slices.Concat(pages...), err
}

// Admit verifies and saves blocks of one partition, from an archive that a network made.
// They go first to its first replica, which so is the one that finds the inventory after them all held.
func (a Archives) Admit(ctx context.Context, maker string, backup bool, blocks []block.Block) ([]answer.Loaded, error) {
	parts := []record.Partition{blocks[0].Span.Log.Partition}
	results, _, err := a.loadQuery().AskWith(ctx, a.store, parts, ReadOptions{Prefer: a.replica(0), mending: true}, loadRequest{maker, blocks, backup})
	return results, err
}

// Tally returns how many records of a verified inventory are lacking, asking first the replica of each partition
// that has a given place among them. Unless its archive was damaged, the inventory may give import points.
func (a Archives) Tally(ctx context.Context, replica int, v *inventory.Inventory, carried, damaged bool) (lacking int64, _ error) {
	shortfalls, _, err := a.tallyQuery().AskWith(ctx, a.store, nil, ReadOptions{Prefer: a.replica(replica), mending: true}, tallyRequest{*v, carried, damaged})
	for _, n := range shortfalls {
		lacking += int64(n)
	}
	return lacking, err
}

func (a Archives) replica(place int) func(record.Partition) string {
	return func(p record.Partition) string {
		replicas := a.store.layout().Now.Replicas(p)
		return cmp.Or(replicas[min(place, len(replicas)):]...)
	}
}

// Unvouched reports whether a block is home's own under the seal of a stolen key, and then how many of its records this store lacks.
func (a Archives) Unvouched(b *block.Block) (lacking int64, is bool) {
	if !a.store.verifier.UnvouchedAtHome(b) {
		return 0, false
	}
	return int64(frontier.Count(a.store.ledger.Lacks(b.Span))), true
}

// CheckListed suspects a rollback if no store has some of home's reports that a backup lists.
func (a Archives) CheckListed(spans []frontier.Span) { a.store.Losses.CheckListed(spans) }

// BeginRestore settles a map that a backup's documents show to have been reached, if stores that are gone hold it up.
func (a Archives) BeginRestore(ctx context.Context, past *metadata.State) error {
	return a.store.Losses.GoOnWithWhatRemains(ctx, past)
}

// EndRestore ends any open loss.
func (a Archives) EndRestore(ctx context.Context) error {
	if err := a.store.Losses.End(ctx, metadata.Restored); !errors.Is(err, loss.ErrNoLoss) {
		return err
	}
	return nil
}

// GatherDocuments returns once this store has all that its network had published.
func (a Archives) GatherDocuments(ctx context.Context) error { return a.store.GatherDocuments(ctx) }

// Rationed serves a partner's stream, unless the partner has too many.
func (a Archives) Rationed(ctx context.Context, serve func() error) error {
	return a.store.exporter.Rationed(ctx, serve)
}

// pageQuery returns sealed blocks for the first of some spans.
func (a Archives) pageQuery() Query[[]frontier.Span, []block.Block] {
	s := a.store
	return Query[[]frontier.Span, []block.Block]{"archive", func(_ context.Context, _ []Shard, spans []frontier.Span) (page []block.Block, _ error) {
		size := 0
		for _, span := range s.ledger.Split(spans) {
			blocks, err := s.ledger.ServeSealed(span)
			if err != nil {
				return nil, err
			}
			for _, b := range blocks {
				s.verifier.VouchFor(&b)
				if page, size = append(page, b), size+len(b.Body); size >= fetch.PageBytes {
					return page, nil
				}
			}
		}
		return page, nil
	}}
}

type loadRequest struct {
	Maker  string // the network whose archive it is
	Blocks []block.Block
	Backup bool `cbor:",omitempty"`
}

// unlessCarriable says why a partner's file may not bring a block that a link could not. For home's own, see Unvouched.
func (a Archives) unlessCarriable(maker string, b block.Block) error {
	s := a.store
	origin := b.Span.Log.Origin
	switch {
	case maker == s.home || origin == s.home || len(s.ledger.Lacks(b.Span)) == 0:
		return nil
	case b.Seal != nil && s.verifier.ByStolenKey(b.Span, b.Seal):
		return fmt.Errorf("%s %w", b.Span, verify.ErrUnvouched)
	}
	return s.accountOpen(origin)
}

// loadQuery admits blocks of one partition.
func (a Archives) loadQuery() Query[loadRequest, answer.Loaded] {
	s := a.store
	return Query[loadRequest, answer.Loaded]{"load", func(ctx context.Context, _ []Shard, req loadRequest) (out answer.Loaded, _ error) {
		blocks := slices.DeleteFunc(slices.Clone(req.Blocks), func(b block.Block) bool {
			if req.Maker != s.home && s.Puller.GoesWithout(req.Maker, b.Span.Log) {
				return true
			}
			why := a.unlessCarriable(req.Maker, b)
			// A third network's records wait, as on a link, and hold up nothing of the maker's.
			if why != nil && b.Span.Log.Origin == req.Maker {
				out.Add(answer.Loaded{Refused: []string{why.Error()}})
			}
			return why != nil
		})
		if req.Backup {
			s.Losses.CheckRestored(blocks)
		} else if req.Maker != s.home {
			_ = s.recaller.Heed(ctx, blocks) // the next drive has them again
		}
		spans := block.Spans(blocks)
		lacking := frontier.Count(s.ledger.Lacks(spans...))
		admit := func(blocks ...block.Block) error {
			blocks = slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool { return len(s.ledger.Lacks(b.Span)) == 0 })
			for i, b := range blocks {
				if b.Seal != nil {
					blocks[i].Seal = new(*b.Seal) // Verify writes to it, and a query may run twice at once
				}
			}
			return s.verifier.Admit("", rpc.Endpoint{Node: req.Maker}, blocks, func() {})
		}
		if err := admit(blocks...); errors.Is(err, verify.ErrBadBlock) {
			// One bad block must not keep out those after it.
			for _, b := range blocks {
				if err := admit(b); errors.Is(err, verify.ErrBadBlock) {
					out.Add(answer.Loaded{Refused: []string{err.Error()}})
				} else if err != nil {
					return out, err
				}
			}
		} else if err != nil {
			return out, err
		}
		out.Added = int64(lacking - frontier.Count(s.ledger.Lacks(spans...)))
		out.Held = int64(frontier.Count(spans) - lacking)
		return out, nil
	}}
}

type tallyRequest struct {
	Inventory inventory.Inventory // verified
	Carried   bool
	Damaged   bool // some of its archive was left out, so it moves no import point
}

// tallyQuery returns how many records of an inventory are lacking. Where none of
// another network's own are, the inventory's time becomes the import point.
func (a Archives) tallyQuery() Query[tallyRequest, int] {
	s := a.store
	return Query[tallyRequest, int]{"tally", func(_ context.Context, shards []Shard, req tallyRequest) (lacking int, _ error) {
		v := &req.Inventory
		origin, at := v.Subject.Network, v.Head.Point()
		at.Carried = req.Carried
		losses, groups := s.standing.LossCounts(), inventory.ByPartition(v.For(s.Board.State().Sharing(), s.home))
		state := s.Board.State()
		unowed := func(span frontier.Span) bool {
			return span.Log.Origin != origin || state.Sharing().Declines(s.home, span.Log) && !state.HasLeft(origin)
		}
		for _, shard := range shards {
			p := shard.Partition
			spans := s.ledger.Lacks(groups[p]...)
			if origin != s.home {
				if spans = slices.DeleteFunc(spans, unowed); len(spans) == 0 && !req.Damaged && !s.sites.HoldsCarriedPoint(origin) {
					s.standing.Advance(origin, p, losses[p], at, false)
				}
			}
			// Where its maker has given no point, that is no record for it to send.
			lacking += frontier.Count(slices.DeleteFunc(spans, func(span frontier.Span) bool {
				return span == inventory.Silence(origin, p) && slices.Contains(v.Spans, span)
			}))
		}
		if origin != s.home && v.Subject.Scope == inventory.Shared && !req.Damaged {
			s.catalog.Note(v)
			s.catalog.Save()
			s.standing.Save()
			s.spreadNews()
		}
		return lacking, nil
	}}
}
