package timekeeper

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

const (
	// crossPeriod is how often the first live member checks the cone of each
	// partner. The other members do so a tenth as often, in case it cannot.
	crossPeriod = 30 * time.Second
	// crossTimeout allows for a thin link with a long queue.
	crossTimeout = time.Minute
	// yield is how long the network with the greater name leaves the crossing at
	// link-up to the other, so that there is usually only one.
	yield = time.Second
	// A store makes relayedAtOnce crossings through relays at a time, or more if they take over longestTurn.
	relayedAtOnce, longestTurn = 3, 2 * time.Second
)

const crossCall rpc.Method[challenge, signedReading] = "time/cross"

// A challenge is what a partner's reading must name, to show when it was taken.
type challenge struct {
	_       struct{} `cbor:",toarray"`
	Nonce   [16]byte
	Exhibit []byte // the SHA-256 of a meeting's exhibit, or empty
}

// serveCross signs this network's time. It vouches for nothing in the challenge.
func (k *Keeper) serveCross(ctx context.Context, c challenge) (signedReading, error) {
	if len(c.Exhibit) != 0 && len(c.Exhibit) != sha256.Size { // see oldReleaseMark
		return signedReading{}, fmt.Errorf("%w: exhibit hash has %d bytes", rpc.ErrRefused, len(c.Exhibit))
	}
	now, err := k.Now(ctx)
	if err != nil {
		return signedReading{}, err
	}
	body := wire.MustMarshal(reading{
		Format: format, Asker: rpc.Caller(ctx).Network, Challenge: c,
		Era: now.Era, Earliest: now.Earliest, Latest: now.Latest,
	})
	return signedReading{Body: body, Key: k.c.Identity.KeyID(), Signature: k.c.Identity.Sign(readingPurpose, body)}, nil
}

// cross makes a round trip to a partner, through the gateway whose turn it is or through relays,
// and records it if it is worth recording. The exhibit may be nil.
func (k *Keeper) cross(ctx context.Context, partner string, turn int, exhibit []byte) error {
	ways := k.waysTo(partner, nil)
	if len(ways) == 0 {
		return errNoWay
	}
	var c challenge
	rand.Read(c.Nonce[:])
	if exhibit != nil {
		hash := sha256.Sum256(exhibit)
		c.Exhibit = hash[:]
	}

	start := time.Now()
	before, err := k.Now(ctx)
	if err != nil {
		return err
	}
	signed, _, err := k.ask(ctx, relayedChallenge{Of: partner, Challenge: c}, ways, turn)
	if err != nil {
		return err
	}
	after, err := k.Now(ctx)
	if err != nil {
		return err
	}
	if after.Era != before.Era || after.Latest-before.Earliest > (time.Since(start)+time.Second).Milliseconds() {
		return errors.New("the era changed, or time jumped, during the round trip")
	}

	state := k.c.Board.State()
	m := &meeting{Partner: partner, Sent: before.Earliest, Back: after.Latest, Reading: signed, Exhibit: exhibit}
	r, err := signed.open(state, partner)
	if err != nil {
		return err
	}
	if exhibit != nil && m.convicts(state, r) != nil {
		m.Exhibit = nil
	}
	e, err := m.open(state, k.key(before.Era))
	if err != nil {
		return err
	}
	order := k.Order()
	if _, capped := order.Cap(e.Crossings[0].B); capped {
		m.Exhibit = nil
	}
	if m.Exhibit == nil && !order.WantsAmong(e.Crossings[0], len(state.Others())) || state.KeysInDoubt(partner) {
		return nil
	}
	return k.publishAbout(ctx, partner, false, statement{Format: format, Era: before.Era, Meeting: m})
}

// meetPartners keeps one loop for each network that is or was a partner.
func (k *Keeper) meetPartners(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	known := map[string]bool{}
	for {
		changed := k.c.Board.Changed()
		for _, partner := range k.c.Board.State().Partners() {
			if !known[partner] {
				known[partner] = true
				loops.Go(func() { k.keepMeeting(ctx, partner) })
			}
		}
		if !await(ctx, 0, changed, nil) {
			return
		}
	}
}

// keepMeeting crosses when a link that may lead to the partner comes up, when the era changes, and now and
// then. Only members do, each after those before it have had their turn.
func (k *Keeper) keepMeeting(ctx context.Context, partner string) {
	var (
		met      record.Era    // in which this store last crossed over the present link
		metAt    time.Duration // by its counter, which sees time jump as timers do not
		owed     time.Time     // since when a crossing has been due
		failures int
		ways     []string
	)
	for {
		routes, tended := k.c.Routes.Changed(), k.tended.Wait()
		e, _ := k.currentEra()
		k.mu.Lock()
		rank := k.rank
		k.mu.Unlock()
		period, delay := crossPeriod, time.Duration(rank)*dutyTurn
		if rank > 0 {
			period *= 10
		}
		if k.c.Identity.Network > partner {
			delay += yield
		}
		was := ways
		if ways = k.waysTo(partner, nil); rank < 0 || !slices.Equal(ways, was) {
			met, owed, failures = 0, time.Time{}, 0
		}
		k.noteCrossed(partner, met != 0 && met == e.ID)
		relayed := !slices.Contains(ways, partner)
		if relayed {
			delay += yield // a link of its own may be coming up, which gives a closer bound
			// All the relayed checks together cost about what three would. A stamp that is ahead of its cone has one made at once.
			period *= time.Duration(max(1, min(len(k.c.Board.State().Partners())/3, 10)))
		}

		var wait time.Duration
		if rank >= 0 && len(ways) > 0 && (met != e.ID || k.c.Clock.Mono()-metAt > period) {
			if owed.IsZero() {
				owed = time.Now()
			}
			if failures > 0 {
				delay += min(pollGap<<min(failures, 16), period)
			}
			if wait = delay - time.Since(owed); wait <= 0 {
				done := k.turnToCross(ctx, relayed)
				err := k.cross(ctx, partner, failures, nil)
				if done(); err != nil {
					k.c.Log.Debug("cross", "partner", partner, "error", err)
					owed, wait = time.Now(), pollGap
					failures++
				} else {
					met, metAt, owed, failures = e.ID, k.c.Clock.Mono(), time.Time{}, 0
					k.noteCrossed(partner, true)
				}
			}
		}
		if !await(ctx, wait, routes, tended) {
			return
		}
	}
}

// turnToCross waits until few relayed crossings are under way. Each needs a connection at every hop, so all the spokes'
// at once would cost a hub hundreds of handshakes. One that is slow to be answered gives up its turn, and goes on.
func (k *Keeper) turnToCross(ctx context.Context, relayed bool) (done func()) {
	if !relayed {
		return func() {}
	}
	select {
	case k.relayedTurns <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	giveUp := sync.OnceFunc(func() { <-k.relayedTurns })
	slow := time.AfterFunc(longestTurn, giveUp)
	return func() { slow.Stop(); giveUp() }
}

func (k *Keeper) noteCrossed(partner string, crossed bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if crossed {
		k.crossed[partner] = true
	} else {
		delete(k.crossed, partner)
	}
}
