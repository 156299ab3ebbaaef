package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A Loading says what an archive is, and how far it is trusted.
type Loading struct {
	Carried bool // a partner exported it for this network; otherwise it is the network's own backup
	Damaged bool // it is a part of an archive, and follows one of which something was left out
	// Stolen has a carried archive bring home's own records under the seal of a stolen key. It is for a network that has lost data.
	Stolen bool
}

// Load adds an archive to the network. It only ever adds, and loading again is harmless.
// Every block goes through admit, as if it had come over a link.
func (s *Store) Load(ctx context.Context, r io.Reader, how Loading) (answer.Loaded, error) {
	carried := how.Carried
	if how.Stolen && len(s.Board.State().Losses()) == 0 {
		return answer.Loaded{}, errNothingLost
	}
	ctx = mending(ctx)
	in, err := archive.NewReader(r)
	if err != nil {
		return answer.Loaded{}, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	switch l := in.Label; {
	case carried && l.For != s.home:
		return answer.Loaded{}, fmt.Errorf("%w: the archive is %s, not one carried to %q", rpc.ErrRefused, l, s.home)
	case !carried && (l.Network != s.home || l.For != ""):
		return answer.Loaded{}, fmt.Errorf("%w: the archive is %s, not a backup of %q", rpc.ErrRefused, l, s.home)
	}
	if err := in.Unlock(func(key []byte) ([]byte, error) { return s.decrypt(ctx, key) }); err != nil {
		return answer.Loaded{}, err
	}
	u := &unloader{store: s, maker: in.Label.Network, carried: carried, backup: !carried && !in.Label.Salvaged, damaged: how.Damaged, stolen: how.Stolen}
	for {
		e, err := in.Next()
		switch {
		case errors.Is(err, archive.ErrDamaged):
			u.refuse(err)
			continue
		case errors.Is(err, io.EOF):
			err = u.flush(ctx)
			return u.result, err
		case err != nil:
			_ = u.flush(ctx) // so that a stream which keeps breaking gets further each time
			return u.result, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
		case e.Block != nil:
			err = u.block(ctx, e.Block)
		case e.Inventory != nil:
			err = u.inventory(ctx, e.Inventory)
		default:
			err = u.documents(ctx, e.Documents)
		}
		if err != nil {
			return u.result, err
		}
	}
}

// An unloader loads one archive.
type unloader struct {
	store   *Store
	maker   string
	carried bool
	backup  bool
	damaged bool
	stolen  bool

	waiting [record.Partitions][]block.Block
	size    int
	since   time.Time // when the first of those came
	result  answer.Loaded
}

func (u *unloader) refuse(why error) { u.result.Add(answer.Loaded{Refused: []string{why.Error()}}) }

// documents leaves out, as an exchange with a partner does, those that do not count here.
func (u *unloader) documents(ctx context.Context, docs []trust.Document) error {
	if !u.carried {
		past, _ := u.store.Board.State().Add(docs...) // only to learn how far its partitions had moved
		if err := u.store.goOnWithWhatRemains(ctx, past); err != nil {
			return err
		}
	}
	state := u.store.Board.State()
	var next *metadata.State
	var refused error
	if u.carried {
		next, refused = state.AddShared(docs...)
	} else {
		next, refused = state.Restore(u.store.Identity, docs...)
		if err := u.store.unlessShutOut(state, next, refused); err != nil {
			return err
		}
	}
	if refused != nil {
		u.store.Log.Warn("left out some documents of an archive", "error", refused)
	}
	added := next.Since(state)
	docs = nil
	for _, h := range added {
		docs = append(docs, h.Document)
	}
	u.result.Documents += len(docs)
	err := u.store.Board.Publish(ctx, docs...)
	if err == nil {
		u.store.documentsArrived("", "", added)
	}
	return err
}

// unlessShutOut fails if a backup's documents would shut out a gateway, or a store that is running, as
// when the network was started again from an old copy of its folder.
func (s *Store) unlessShutOut(now, restored *metadata.State, refused error) error {
	if errors.Is(refused, metadata.ErrBehind) {
		return fmt.Errorf("%w: the backup has a rotation of the root: %w", rpc.ErrRefused, refused)
	}
	live := map[string]bool{} // whether each node that has a key now keeps one
	for _, key := range now.Keys() {
		if after, _ := restored.Key(s.home, key.Key.ID()); !key.Retired && (key.Node != s.name || key.Key == s.Identity.PublicKey()) {
			live[key.Node] = live[key.Node] || !after.Retired
		}
	}
	var out []string
	m := s.layout().Now
	for i, node := range slices.Concat(m.Stores, m.Gateways) {
		if keeps, has := live[node.Name]; has && !keeps && (i >= len(m.Stores) || !s.peer(node.Name).Dead()) {
			out = append(out, node.Name)
		}
	}
	if len(out) > 0 {
		return fmt.Errorf("%w: the backup retires the keys with which these nodes run: %s; give each a new one with 'entente node rekey', restart it, and restore again",
			rpc.ErrRefused, strings.Join(out, ", "))
	}
	return nil
}

func (u *unloader) block(ctx context.Context, b *block.Block) error {
	s, log := u.store, b.Span.Log
	// A backup may have the records of a network that has since left the treaty.
	allowed := inventory.Whole.Has(s.home, log)
	if u.carried {
		allowed = isShared(log) && s.member(log.Origin)
	}
	if !allowed || !b.Span.Valid() {
		u.refuse(fmt.Errorf("%.120q is of no log that this archive may bring", b.Span))
		return nil
	}
	if u.carried && !u.stolen && s.unvouchedAtHome(b) {
		u.result.Unvouched += int64(frontier.Count(s.ledger.Lacks(b.Span)))
		return nil
	}
	// A leaver's last reports may be coming over a thin link, urgent ones first.
	const overhead, longestWait = 256, 2 * time.Second
	if u.size == 0 {
		u.since = time.Now()
	}
	u.waiting[log.Partition] = append(u.waiting[log.Partition], *b)
	if u.size += len(b.Body) + len(b.Positions) + overhead; u.size < 2*pageBytes && time.Since(u.since) < longestWait {
		return nil
	}
	return u.flush(ctx)
}

// importerOf is the store to which a partition's blocks go first, so that it is
// also the one that finds the inventory after them all held.
func (s *Store) importerOf(p record.Partition) string { return cmp.Or(s.layout().Now.Replicas(p)...) }

func (u *unloader) flush(ctx context.Context) error {
	const atOnce = 8
	s := u.store
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for p, blocks := range u.waiting {
		if len(blocks) == 0 {
			continue
		}
		g.Go(func() error {
			results, _, err := s.loadQuery().AskAt(ctx, s, s.importerOf, []record.Partition{record.Partition(p)}, false, loadRequest{u.maker, blocks, u.backup})
			mu.Lock()
			defer mu.Unlock()
			for _, r := range results {
				u.result.Add(r)
			}
			return err
		})
	}
	u.waiting, u.size = [record.Partitions][]block.Block{}, 0
	return g.Wait()
}

type loadRequest struct {
	Maker  string // the network whose archive it is
	Blocks []block.Block
	Backup bool `cbor:",omitempty"`
}

// unlessCarriable says why a partner's file may not bring a block that a link could not. For home's own, see unvouchedAtHome.
func (s *Store) unlessCarriable(maker string, b block.Block) error {
	origin := b.Span.Log.Origin
	switch {
	case maker == s.home || origin == s.home || len(s.ledger.Lacks(b.Span)) == 0:
		return nil
	case b.Seal != nil && s.byStolenKey(b.Span, b.Seal):
		return fmt.Errorf("%s %w", b.Span, errUnvouched)
	}
	return s.Account(origin).Check()
}

// loadQuery admits blocks of one partition.
func (s *Store) loadQuery() Query[loadRequest, answer.Loaded] {
	return Query[loadRequest, answer.Loaded]{"load", func(_ context.Context, _ []Shard, req loadRequest) (out answer.Loaded, _ error) {
		blocks := slices.DeleteFunc(slices.Clone(req.Blocks), func(b block.Block) bool {
			why := s.unlessCarriable(req.Maker, b)
			// A third network's records wait, as on a link, and hold up nothing of the maker's.
			if why != nil && b.Span.Log.Origin == req.Maker {
				out.Add(answer.Loaded{Refused: []string{why.Error()}})
			}
			return why != nil
		})
		if req.Backup {
			s.checkRestored(blocks)
		}
		spans := spansOf(blocks)
		lacking := frontier.Count(s.ledger.Lacks(spans...))
		admit := func(blocks ...block.Block) error {
			blocks = slices.DeleteFunc(slices.Clone(blocks), func(b block.Block) bool { return len(s.ledger.Lacks(b.Span)) == 0 })
			for i, b := range blocks {
				if b.Seal != nil {
					blocks[i].Seal = new(*b.Seal) // Verify writes to it, and a query may run twice at once
				}
			}
			return s.admit("", rpc.Endpoint{Node: req.Maker}, blocks, func() {})
		}
		if err := admit(blocks...); errors.Is(err, errBadBlock) {
			// One bad block must not keep out those after it.
			for _, b := range blocks {
				if err := admit(b); errors.Is(err, errBadBlock) {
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

func (u *unloader) inventory(ctx context.Context, v *inventory.Inventory) error {
	s, of := u.store, v.Subject
	if err := u.flush(ctx); err != nil {
		return err
	}
	if u.carried && of.Scope > inventory.Shared {
		u.refuse(fmt.Errorf("the inventory of %.70q is a backup's, which no carried file may have", of.Network))
		return nil
	}
	if err := v.Verify(s.Board.State()); err != nil {
		// Another network's only saves time, and its signer may have been retired since.
		if of.Network == u.maker {
			u.refuse(err)
		}
		return nil
	}
	if of.Network == s.home {
		if err := s.Keeper.Follow(ctx, v.Head.Era, v.Head.MS); err != nil {
			return err
		}
	}
	// What was left out may have been a revocation.
	req := tallyRequest{*v, u.carried, u.damaged || len(u.result.Refused) > 0}
	if !req.Damaged && v.LacksRevocations(s.Board.State()) {
		if req.Damaged = true; of.Network == u.maker {
			u.refuse(fmt.Errorf("the inventory of %s: %w", of.Network, inventory.ErrWithheld))
		}
	}
	lacking, err := s.tallyAt(ctx, 0, req, of.Network == u.maker)
	if err != nil || of.Network != u.maker {
		return err
	}
	// No link will bring a carried import point again, so every replica in reach saves it before the caller is told.
	for replica := 1; u.carried && lacking == 0 && replica < len(s.layout().Now.Replicas(0)); replica++ {
		if _, err := s.tallyAt(ctx, replica, req, true); err != nil {
			return err
		}
	}
	u.result.Lacking = lacking
	if u.carried {
		u.result.Order = s.describeOrder(of.Network, timeOf(v.Head))
	} else if u.result.Lacking == 0 && !req.Damaged {
		if err := s.EndLoss(ctx, metadata.Restored); !errors.Is(err, ErrNoLoss) {
			return err
		}
	}
	return nil
}

// tallyAt returns how many records of an inventory are lacking, asking first the replica of each partition
// that has a given place among them. A patient caller allows for one that is a moment behind the importer.
func (s *Store) tallyAt(ctx context.Context, replica int, req tallyRequest, patient bool) (lacking int64, _ error) {
	const patience = 3 * time.Second
	prefer := func(p record.Partition) string {
		replicas := s.layout().Now.Replicas(p)
		return cmp.Or(replicas[min(replica, len(replicas)):]...)
	}
	for start := time.Now(); ; lacking = 0 {
		shortfalls, _, err := s.tallyQuery().AskAt(ctx, s, prefer, nil, false, req)
		for _, n := range shortfalls {
			lacking += int64(n)
		}
		if err != nil || lacking == 0 || !patient || time.Since(start) > patience || !host.Sleep(ctx, time.Second) {
			return lacking, err
		}
	}
}

type tallyRequest struct {
	Inventory inventory.Inventory // verified
	Carried   bool
	Damaged   bool // some of its archive was left out, so it moves no import point
}

// tallyQuery returns how many records of an inventory are lacking. Where none of
// another network's own are, the inventory's time becomes the import point.
func (s *Store) tallyQuery() Query[tallyRequest, int] {
	return Query[tallyRequest, int]{"tally", func(_ context.Context, shards []Shard, req tallyRequest) (lacking int, _ error) {
		v := &req.Inventory
		origin, at := v.Subject.Network, timeOf(v.Head)
		at.Carried = req.Carried
		losses, groups := s.standing.lossCounts(), inventory.ByPartition(v.Spans)
		for _, shard := range shards {
			p := shard.Partition
			spans := s.ledger.Lacks(groups[p]...)
			if origin != s.home {
				if spans = slices.DeleteFunc(spans, func(span frontier.Span) bool { return span.Log.Origin != origin }); len(spans) == 0 && !req.Damaged && !s.holdsCarriedPoint(origin) {
					s.advance(origin, p, losses[p], at, false)
				}
			}
			lacking += frontier.Count(spans)
		}
		if origin != s.home && v.Subject.Scope == inventory.Shared && !req.Damaged {
			s.noteInventory(v)
			s.saveInventories()
			s.saveNotes()
			s.spreadNews()
		}
		return lacking, nil
	}}
}
