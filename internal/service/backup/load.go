package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

var errNothingLost = fmt.Errorf("%w: this network has never lost data, so whatever it lacks under the seal of its stolen key is the thief's", rpc.ErrRefused)

// A Loading says what an archive is, and how far it is trusted.
type Loading struct {
	Carried bool // a partner exported it for this network; otherwise it is the network's own backup
	Damaged bool // it is a part of an archive, and follows one of which something was left out
	// Stolen has a carried archive bring home's own records under the seal of a stolen key. It is for a network that has lost data.
	Stolen bool

	toCome func(all, urgent int64) // if not nil, it is told how many of the records that the label counts have yet to be saved
}

// Load adds an archive to the network. It only ever adds, and loading again is harmless.
// Every block is verified as if it had come over a link.
func (s *Service) Load(ctx context.Context, r io.Reader, how Loading) (answer.Loaded, error) {
	carried := how.Carried
	if state := s.Board.State(); how.Stolen && len(state.Losses())+len(state.Suspicions()) == 0 {
		return answer.Loaded{}, errNothingLost
	}
	in, err := archive.NewReader(r)
	if err != nil {
		return answer.Loaded{}, fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	switch l := in.Label; {
	case l.Version > version.Newest:
		return answer.Loaded{}, fmt.Errorf("%w: when the backup was made, %w", rpc.ErrRefused, version.Check(l.Version))
	case carried && l.For != s.Identity.Network:
		return answer.Loaded{}, fmt.Errorf("%w: the archive is %s, not one carried to %q", rpc.ErrRefused, l, s.Identity.Network)
	case !carried && (l.Network != s.Identity.Network || l.For != ""):
		return answer.Loaded{}, fmt.Errorf("%w: the archive is %s, not a backup of %q", rpc.ErrRefused, l, s.Identity.Network)
	}
	if err := in.Unlock(func(key []byte) ([]byte, error) { return s.decrypt(ctx, key) }); err != nil {
		return answer.Loaded{}, err
	}
	u := &unloader{service: s, label: in.Label, maker: in.Label.Network, carried: carried, backup: !carried && !in.Label.Salvaged, damaged: how.Damaged, stolen: how.Stolen}
	u.progressed = func() {
		if done := u.result.Added + u.result.Held; how.toCome != nil {
			how.toCome(max(in.Label.Owed, done)-done, max(in.Label.Urgent, done)-done)
		}
	}
	u.progressed()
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
		case e.Summary != nil && u.backup:
			err = u.summary(ctx, e.Summary)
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
	service *Service
	label   archive.Label
	maker   string
	carried bool
	backup  bool
	damaged bool
	stolen  bool

	progressed func()
	lostBefore []string // the disks of the losses that a backup knows of

	waiting [record.Partitions][]block.Block
	size    int
	since   time.Time // when the first of those came
	result  answer.Loaded
}

func (u *unloader) refuse(why error) { u.result.Add(answer.Loaded{Refused: []string{why.Error()}}) }

// documents leaves out, as an exchange with a partner does, those that do not count here.
func (u *unloader) documents(ctx context.Context, docs []trust.Document) error {
	if !u.carried {
		u.lostBefore = append(u.lostBefore, metadata.LostDisks(docs)...)
		past, _ := u.service.Board.State().Add(docs...) // only to learn how far its partitions had moved
		if err := u.service.Store.BeginRestore(ctx, past); err != nil {
			return err
		}
	}
	state := u.service.Board.State()
	var next *metadata.State
	var refused error
	if u.carried {
		next, refused = metadata.AddReturned(state, u.service.Identity, docs...)
	} else {
		next, refused = state.Restore(u.service.Identity, docs...)
		if err := u.service.unlessShutOut(state, next, refused); err != nil {
			return err
		}
	}
	if refused != nil {
		u.service.Log.Warn("left out some documents of an archive", "error", refused)
	}
	added := next.Since(state)
	docs = nil
	for _, h := range added {
		docs = append(docs, h.Document)
	}
	u.result.Documents += len(docs)
	return u.service.Board.Publish(ctx, docs...)
}

// unlessShutOut fails if a backup's documents would shut out a gateway, or a store that is running, as
// when the network was started again from an old copy of its folder.
func (s *Service) unlessShutOut(now, restored *metadata.State, refused error) error {
	if errors.Is(refused, metadata.ErrBehind) {
		return fmt.Errorf("%w: the backup has a rotation of the root: %w", rpc.ErrRefused, refused)
	}
	live := map[string]bool{} // whether each node that has a key now keeps one
	for _, key := range now.Keys() {
		if after, _ := restored.Key(s.Identity.Network, key.Key.ID()); !key.Retired && (key.Node != s.Identity.Node || key.Key == s.Identity.PublicKey()) {
			live[key.Node] = live[key.Node] || !after.Retired
		}
	}
	var out []string
	m := s.Peers.Layout().Now
	for i, node := range slices.Concat(m.Stores, m.Gateways) {
		if keeps, has := live[node.Name]; has && !keeps && (i >= len(m.Stores) || !s.Peers.Get(node.Name).Dead()) {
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
	s, log := u.service, b.Span.Log
	// A backup may have the records of a network that has since left the treaty.
	allowed := inventory.Whole.Has(s.Identity.Network, log)
	if u.carried {
		allowed = log.Lane.Shared() && s.Board.State().EverMember(log.Origin)
	}
	if !allowed || !b.Span.Valid() {
		u.refuse(fmt.Errorf("%.120q is of no log that this archive may bring", b.Span))
		return nil
	}
	if u.carried && !u.stolen {
		if lacking, is := s.Store.Unvouched(b); is {
			u.result.Unvouched += lacking
			return nil
		}
	}
	// A leaver's last reports may be coming over a thin link, urgent ones first.
	const overhead, longestWait = 256, 2 * time.Second
	if u.size == 0 {
		u.since = time.Now()
	}
	u.waiting[log.Partition] = append(u.waiting[log.Partition], *b)
	if u.size += len(b.Body) + len(b.Positions) + overhead; u.size < 2*batchBytes && time.Since(u.since) < longestWait {
		return nil
	}
	return u.flush(ctx)
}

func (u *unloader) flush(ctx context.Context) error {
	const atOnce = 8
	s := u.service
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for _, blocks := range u.waiting {
		if len(blocks) == 0 {
			continue
		}
		g.Go(func() error {
			results, err := s.Store.Admit(ctx, u.maker, u.backup, blocks)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range results {
				u.result.Add(r)
			}
			return err
		})
	}
	u.waiting, u.size = [record.Partitions][]block.Block{}, 0
	defer u.progressed()
	return g.Wait()
}

func (u *unloader) inventory(ctx context.Context, v *inventory.Inventory) error {
	s, of := u.service, v.Subject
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
	if of.Network == s.Identity.Network {
		if err := s.Keeper.Follow(ctx, v.Head.Era, v.Head.MS); err != nil {
			return err
		}
	}
	// A leaver goes by the rules that it last heard of. If home's have changed since, its list gives no point, and never will.
	if _, silent := v.Partitions(s.Board.State().Sharing(), s.Identity.Network); of.Scope == inventory.Own && !slices.Contains(silent[:], false) {
		return nil
	}
	// What was left out may have been a revocation.
	damaged := u.damaged || len(u.result.Refused) > 0
	if !damaged && v.LacksRevocations(s.Board.State()) {
		if damaged = true; of.Network == u.maker {
			u.refuse(fmt.Errorf("the inventory of %s: %w", of.Network, inventory.ErrWithheld))
		}
	}
	lacking, err := u.tally(ctx, 0, v, damaged, of.Network == u.maker)
	if err != nil || of.Network != u.maker {
		return err
	}
	// No link will bring a carried import point again, so every replica in reach saves it before the caller is told.
	for replica := 1; u.carried && lacking == 0 && replica < len(s.Peers.Layout().Now.Replicas(0)); replica++ {
		if _, err := u.tally(ctx, replica, v, damaged, true); err != nil {
			return err
		}
	}
	if u.result.Lacking = lacking; u.carried && of.Scope == inventory.Shared && lacking == 0 && !damaged {
		if err := s.stateLegacy(ctx, u.maker); err != nil {
			return err
		}
	}
	if u.carried {
		u.result.Order = s.describeOrder(of.Network, v.Head.Point())
		return u.countUnreturned(ctx, v)
	} else if u.result.Lacking == 0 && !damaged {
		return u.endRestore(ctx, v.Head)
	}
	return nil
}

// tally is Store.Tally. A patient caller allows for a replica that is a moment behind the importer.
func (u *unloader) tally(ctx context.Context, replica int, v *inventory.Inventory, damaged, patient bool) (int64, error) {
	const patience = 3 * time.Second
	for start := time.Now(); ; {
		lacking, err := u.service.Store.Tally(ctx, replica, v, u.carried, damaged)
		if err != nil || lacking == 0 || !patient || time.Since(start) > patience || !host.Sleep(ctx, time.Second) {
			return lacking, err
		}
	}
}
