package timekeeper

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
)

const (
	// maxExhibit bounds the proof that one statement carries, in bytes.
	maxExhibit = 256 << 10
	// relayGrace is how long a store that cannot ask the origin waits for the
	// crossing of a network that can.
	relayGrace = 2 * time.Second
	// challengeTurn spaces the stores that meet the same stamps at once, up to relayGrace.
	challengeTurn = 100 * time.Millisecond
	// ceilingReach is how far beyond the stamp that caused it a ceiling holds, so
	// that a stream of such stamps does not cost a statement each.
	ceilingReach = 5 * time.Minute
)

// A claim is the greatest lower bound that an origin has stamped in one era.
type claim struct {
	era timeline.EraKey
	ms  int64
}

// Admit returns nil once a verified block of another network may count: when none
// of its stamps would be provably later than this network's present. Newest is
// what the block's Verify returned.
//
// That is nearly always so already, and then Admit makes no call. Otherwise it
// forces a crossing, which caps the era if the origin signs a time before its own
// stamp, or widens the cone if the origin's clock did jump. If the origin cannot
// be asked, or evades, a ceiling is recorded instead. So an origin stalls its own
// import only by filling its account.
func (k *Keeper) Admit(ctx context.Context, b *block.Block, newest map[record.Era]int32) error {
	return k.admit(ctx, b, newest, 0)
}

// AdmitPastAccount is Admit for a block that has been allowed past its origin's full account. It may use as many eras again as the default limit has.
func (k *Keeper) AdmitPastAccount(ctx context.Context, b *block.Block, newest map[record.Era]int32) error {
	return k.admit(ctx, b, newest, quota.Amount{}.MostEras())
}

func (k *Keeper) admit(ctx context.Context, b *block.Block, newest map[record.Era]int32, spareEras int64) error {
	origin := b.Span.Log.Origin
	if origin == k.c.Identity.Network {
		return nil
	}
	if err := k.noteClaims(origin, newest, spareEras); err != nil {
		return err
	}
	for era, tick := range newest {
		c := claim{timeline.EraKey{Network: origin, Era: era}, int64(tick) * timeline.TickMS}
		if !(record.Stamp{Earliest: tick}).Bounded() || k.plausible(c) {
			continue
		}
		if err := k.challenge(ctx, c, b); err != nil {
			return fmt.Errorf("admit stamps of %s: %w", c.era, err)
		}
	}
	return nil
}

// noteClaims keeps the claims for auditClaims.
func (k *Keeper) noteClaims(origin string, newest map[record.Era]int32, spareEras int64) error {
	limit := k.c.Board.State().Limits(origin).MostEras()
	k.mu.Lock()
	defer k.mu.Unlock()
	renewed, held := k.renew(origin, limit), k.claims[origin]
	if held == nil {
		held = map[record.Era]int32{}
		k.claims[origin] = held
	}
	for era, tick := range newest {
		last, ok := held[era]
		if !ok && renewed.Used(int64(len(held))) >= limit+spareEras {
			return fmt.Errorf("%w: %s has stamps of more than %d new eras", quota.ErrFull, origin, limit)
		}
		if !ok || tick > last {
			held[era], k.unsaved = tick, true
			k.wantSave.send()
		}
	}
	return nil
}

// renew credits an origin's account of eras with the time that this store has run. The caller holds mu.
func (k *Keeper) renew(origin string, limit int64) quota.Renewal {
	now, was := k.c.Clock.Mono(), k.renewed[origin]
	if since, ok := k.renewedAt[origin]; ok {
		k.renewed[origin] = was.After(now-since, int64(len(k.claims[origin])), limit)
	}
	k.renewedAt[origin] = now
	return k.renewed[origin]
}

// Eras returns how many of the origin's eras that this store has admitted are still charged to its account.
func (k *Keeper) Eras(origin string) int64 {
	limit := k.c.Board.State().Limits(origin).MostEras()
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.renew(origin, limit).Used(int64(len(k.claims[origin])))
}

// ahead reports whether the claim counts as provably later than now.
func (k *Keeper) ahead(c claim, now timeline.Reading) bool {
	order := k.Order()
	if limit, capped := order.Cap(c.era); capped {
		c.ms = min(c.ms, limit)
	}
	floor, related := order.Floor(c.era, c.ms, k.key(now.Era))
	return related && floor > now.Latest
}

// plausible reports whether the claim is in the past by this store's own clock.
// If that clock is slow, the cost is a needless look at the majority's.
func (k *Keeper) plausible(c claim) bool {
	k.mu.Lock()
	t := k.current
	known := t != nil && t.anchored
	var now timeline.Reading
	if known {
		now = t.tracked(k.c.Clock.Mono()).reading(t.era.ID)
	}
	k.mu.Unlock()
	return known && !k.ahead(c, now)
}

// challenge takes ever stronger steps until the claim is not ahead. The block
// that made the claim may be nil.
func (k *Keeper) challenge(ctx context.Context, c claim, b *block.Block) error {
	select {
	case k.challenging <- struct{}{}:
		defer func() { <-k.challenging }()
	case <-ctx.Done():
		return ctx.Err()
	}
	var now timeline.Reading
	// wait gives other stores until d has passed to settle the claim.
	wait := func(d time.Duration) {
		for end := time.Now().Add(d); ; {
			changed := k.Changed()
			if left := time.Until(end); left <= 0 || !k.ahead(c, now) || !await(ctx, left, changed, nil) {
				return
			}
		}
	}
	turn := max(slices.Index(candidates(k.homeMap()), k.c.Identity.Node), 0)
	steps := []func(){
		func() { wait(min(time.Duration(turn)*challengeTurn, relayGrace)) },
		func() {
			if err := k.cross(ctx, c.era.Network, turn, exhibit(b, c)); err != nil {
				k.c.Log.Debug("force crossing", "origin", c.era.Network, "error", err)
				wait(relayGrace + min(time.Duration(turn)*challengeTurn, relayGrace))
			}
		},
	}
	for {
		var err error
		if now, err = k.Now(ctx); err != nil || !k.ahead(c, now) {
			return err
		}
		if len(steps) == 0 {
			break
		}
		steps[0]()
		steps = steps[1:]
	}
	k.c.Log.Warn("stamps are ahead of the cone", "era", c.era)
	return k.publishAbout(ctx, c.era.Network, b == nil, statement{Format: format, Era: now.Era, Ceiling: &ceiling{
		Origin: c.era.Network, Era: c.era.Era, Claimed: c.ms + ceilingReach.Milliseconds(), At: now.Latest,
	}})
}

// exhibit returns a receipt for a stamp that makes the claim, or nil if there is
// none to be had. A ceiling then does a cap's work.
func exhibit(b *block.Block, c claim) []byte {
	if b == nil {
		return nil
	}
	var thing string
	var rows int
	err := b.Each(func(run []record.Record) bool {
		if (rows == 0 || len(run) < rows) && slices.ContainsFunc(run, func(r record.Record) bool {
			return r.Stamp.Era == c.era.Era && int64(r.Stamp.Earliest)*timeline.TickMS == c.ms
		}) {
			thing, rows = run[0].Thing, len(run)
		}
		return rows != 1
	})
	if err != nil {
		return nil
	}
	receipt, err := b.Receipt(thing)
	if err != nil || receipt == nil {
		return nil
	}
	if proof := wire.MustMarshal(receipt); len(proof) <= maxExhibit {
		return proof
	}
	return nil
}

// auditClaims checks every admitted claim again when the order or the era changes.
// An era that was related to none of ours could order nothing, and was let in;
// and a partner may say at any time that its clock was set back.
func (k *Keeper) auditClaims(ctx context.Context) {
	var audited *timeline.Order
	var auditedIn record.Era
	for changed := k.Changed(); await(ctx, 0, changed, k.tended.Wait()); {
		changed = k.Changed()
		order := k.Order()
		e, ok := k.currentEra()
		if !ok || order == audited && e.ID == auditedIn {
			continue
		}
		audited, auditedIn = order, e.ID
		for _, c := range k.heldClaims(order) {
			if k.plausible(c) {
				continue
			}
			if err := k.challenge(ctx, c, nil); err != nil {
				k.c.Log.Debug("audit stamps", "era", c.era, "error", err)
				audited = nil
				break
			}
		}
	}
}

// heldClaims leaves out the eras that the order does not relate, which cannot be ahead.
// So an audit covers at most timeline.MaxEras of a network, however many it has had.
func (k *Keeper) heldClaims(order *timeline.Order) (claims []claim) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, origin := range slices.Sorted(maps.Keys(k.claims)) {
		for era, tick := range k.claims[origin] {
			if key := (timeline.EraKey{Network: origin, Era: era}); order.Home(key) != (timeline.Home{}) {
				claims = append(claims, claim{key, int64(tick) * timeline.TickMS})
			}
		}
	}
	return claims
}
