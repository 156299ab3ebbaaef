package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
)

// governing is what a store keeps in order to obey its network's documents.
type governing struct {
	meter       *logstore.Meter
	usage       atomic.Pointer[map[string]logstore.Usage]
	diskBytes   atomic.Int64
	diskShort   atomic.Bool
	neededNames atomic.Pointer[map[string]nameNeed] // see NameBytes
	filled      sync.Map                            // peer -> filledWord

	told sync.Map // partner -> a digest of the pauses that it has been sent
}

// openGoverning follows the opening of the ledger.
func (s *Store) openGoverning() {
	s.governing.meter = s.ledger.NewMeter()
	s.governing.usage.Store(new(map[string]logstore.Usage))
	s.governing.neededNames.Store(new(map[string]nameNeed))
	s.watchAccounts()
	s.leaving.Watch(s.ctx)
}

// runGoverning does what the documents leave for any store to do.
func (s *Store) runGoverning() {
	damaged, changed := s.Board.Damage() != "", s.ledger.Changed()
	s.measure() // not in Open, as the first reads every survey
	for turn := 0; host.Pause(s.ctx, schedlag.Stretch(time.Second, 4*time.Second), nil); turn++ {
		const diskEvery = 60
		select {
		case <-changed:
			changed = s.ledger.Changed()
			s.measure()
		default:
			// Packing changes the pieces too, and an operator the disk.
			if turn%diskEvery == 0 {
				s.measure()
			}
		}
		if !s.Ready() || s.doubted() {
			continue
		}
		damaged = damaged && s.Board.Mended() != nil
		// Stores take turns, so that they seldom sign the same thing twice.
		if l := s.layout(); turn%len(l.Now.Stores) == l.Index(s.name) {
			s.signOwed()
		}
	}
}

func (s *Store) signOwed() {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	// A store that was away may hold a pause or a map that has ended since.
	state := s.Board.State()
	mayShare := (len(state.SharePauses(s.Identity))+len(state.Countersign(s.Identity)) > 0 || state.OwesMap() || state.OwesUpgrade()) && s.GatherDocuments(ctx) == nil
	state = s.Board.State()
	var docs []metadata.Document
	if mayShare {
		docs = slices.Concat(state.SharePauses(s.Identity), state.StateMap(s.Identity), state.StateUpgrade(s.Identity), state.Countersign(s.Identity))
	}
	if thefts := metadata.TheftsOf(state); thefts.HasForked() {
		if now, err := s.Keeper.Now(ctx); err == nil {
			docs = append(docs, thefts.StateEra(s.Identity, now.Era)...)
		}
	}
	for _, name := range state.Undisclosed() {
		byName := s.governing.meter.Shares(name) || state.Disclosure(s.Identity, name, false) != nil && s.anyShares(ctx, name)
		docs = append(docs, state.Disclosure(s.Identity, name, byName)...)
	}
	for _, doc := range docs {
		if err := s.publishOwn(ctx, doc); err != nil {
			s.Log.Debug("publish what partners have yet to be told", "error", err)
			return
		}
	}
}

// publishOwn publishes a document that this store has signed, if its budget has room.
func (s *Store) publishOwn(ctx context.Context, doc metadata.Document) error {
	if err := s.Board.State().MaySign(doc); err != nil {
		return err
	}
	return s.Board.Publish(ctx, doc)
}
