package gossip

import (
	"context"
	"errors"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

// A rotation in a node's folder may have been signed in a copy of the network's that was behind, and would then shut out the nodes
// that the copy did not know. A node whose disk is empty or old cannot tell. So such a rotation is unchecked: the node obeys it, which keeps
// out a thief of the old root, but shows it to nobody. That ends when a home store gives it the rotation, or it has taken a majority's
// documents and found nothing that the rotation undoes. If it does find something, it drops the rotation.

// without returns the documents that have none of some IDs.
func without(docs []metadata.Document, ids []trust.DocumentID) []metadata.Document {
	if len(ids) == 0 {
		return docs
	}
	return slices.DeleteFunc(slices.Clone(docs), func(doc metadata.Document) bool { return slices.Contains(ids, doc.ID()) })
}

// uncheckedOf returns the rotations that a node's folder has added to what it had stored. One that has an end was taken by a majority.
func uncheckedOf(stored, state *metadata.State) (ids []trust.DocumentID) {
	for _, rotation := range state.OpenRotations(state.Rotations()) {
		if !stored.Has(rotation.ID()) {
			ids = append(ids, rotation.ID())
		}
	}
	return ids
}

// Documents returns those that the node may pass on.
func (b *Board) Documents() []metadata.Document {
	now := b.now.Load()
	return without(now.state.Documents(), now.unchecked)
}

// holdsUnchecked is false of one that has been dropped.
func (s *snapshot) holdsUnchecked() bool { return slices.ContainsFunc(s.unchecked, s.state.Has) }

// pass ends the check of any rotation that is held and among docs.
func (b *Board) pass(docs []metadata.Document) {
	if len(b.now.Load().unchecked) == 0 {
		return
	}
	b.adding.Lock()
	defer b.adding.Unlock()
	now := b.now.Load()
	left := slices.DeleteFunc(slices.Clone(now.unchecked), func(id trust.DocumentID) bool {
		return now.state.Has(id) && slices.ContainsFunc(docs, func(doc metadata.Document) bool { return doc.ID() == id })
	})
	if len(left) < len(now.unchecked) {
		b.now.Store(newSnapshot(now.state, b.c.Identity.Node, left))
		b.changed.Raise()
	}
}

// takeFromPeer is take for what has come in an exchange or a push. A home store gives no unchecked rotation.
func (b *Board) takeFromPeer(docs []metadata.Document, from peer) intake {
	in := b.take(docs, b.adder(from))
	if from.partner == "" && !from.gateway {
		b.pass(docs)
	}
	return in
}

// check passes or drops the unchecked rotations.
func (b *Board) check(ctx context.Context) error {
	if !b.now.Load().holdsUnchecked() {
		return nil
	}
	if err := b.takeHistory(ctx); err != nil {
		return err
	}
	dropped := false
	b.take(nil, func(s *metadata.State, _ ...metadata.Document) (*metadata.State, error) {
		before, _ := metadata.Build(s.Anchor(), without(s.Documents(), b.now.Load().unchecked)...) // what the new root has signed is left out
		if _, err := before.Admit(s.Rotations()...); errors.Is(err, metadata.ErrBehind) {
			dropped = true
			b.c.Log.Error("left out a rotation in this node's folder", "error", err)
			return before, nil
		}
		return s, nil
	})
	if dropped {
		b.changed.Raise()
		return nil
	}
	b.pass(b.State().Rotations())
	return nil
}

// takeHistory takes a majority's documents. A gateway goes by one store, since stores check again whatever it gives them.
func (b *Board) takeHistory(ctx context.Context) error {
	if b.gather != nil {
		return b.gather(ctx)
	} else if stores := b.otherStores(); len(stores) > 0 {
		return b.TakeFrom(ctx, b.endpoint(stores[0]))
	}
	return nil
}

// keepChecking tries until no unchecked rotation is held.
func (b *Board) keepChecking(ctx context.Context) {
	for wait := firstRetry; b.check(ctx) != nil && host.Sleep(ctx, wait); {
		wait = min(2*wait, lastRetry)
	}
}
