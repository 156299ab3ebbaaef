package gossip

import (
	"context"
	"time"

	"example.org/entente/internal/cluster/metadata"
)

// Saved returns the part of State that is on disk, which is all that a restart would know.
func (b *Board) Saved() *metadata.State { return b.saved.Load() }

// Save returns once all that is held now is on disk. A hung disk holds it up only until ctx ends.
func (b *Board) Save(ctx context.Context) error {
	if b.file == nil || b.Saved() == b.State() && int(b.savedUnchecked.Load()) == len(b.now.Load().unchecked) {
		return nil
	}
	select {
	case b.writing <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-b.writing }()
		now := b.now.Load()
		b.file.unchecked = now.unchecked
		err := b.file.save(now.state, now.state.Since(b.Saved()))
		if err == nil {
			b.saved.Store(now.state)
			b.savedUnchecked.Store(int32(len(now.unchecked)))
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepSaved saves what nobody waits for, and tries again while the disk refuses.
func (b *Board) keepSaved(ctx context.Context) {
	for refused := false; ctx.Err() == nil; {
		changed := b.Changed()
		err := b.Save(ctx)
		if err != nil && !refused && ctx.Err() == nil {
			b.c.Log.Warn("cannot save documents", "error", err)
		}
		refused = err != nil
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}
