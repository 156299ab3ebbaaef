// Package lease tells a store whether it has heard of every revocation.
//
// A governing document is published on a quorum of all the stores, which need not be among
// the replicas that a read or a write meets. So a store acts only within a lease of a time
// at which it was current: it holds every such document that was then on a quorum. Whoever
// publishes one waits out that lease for each store that it could not tell.
//
// A store becomes current in one of three ways:
//
//   - It polls. It asks every store for a digest of its documents, and takes any that it lacks.
//     Once a quorum has answered, it is current as of when it asked.
//   - It gets a ticket back. In a network of many stores, three are relays, and the first live one sends waves
//     down a tree of them all. A wave is its poll. Each store answers with a ticket, which the store above it
//     hands back once that is current. It takes that store's documents, and is then current as of its answer.
//   - If the waves fail it, it asks a relay, which answers once it has polled since the request arrived.
//     The asker takes the relay's documents, and is then current as of when it asked.
//
// Invariants:
//
//   - A lease runs from before its request or ticket was sent, by the holder's own clock. No store
//     reads another's time, so no delay and no other store's clock can extend one.
//   - A lease rests on a poll that began after its request or ticket was sent.
//   - A ticket comes back only from a store that has taken its holder's documents, and so its maps.
//   - A store that may have lost a document counts toward no quorum, unless every store answers.
//   - No store is needed. One that gets nothing from any relay polls.
package lease

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/rpc"
)

// A Board holds a store's documents. Within one process it only gains them.
type Board interface {
	// Lease returns how long one lasts.
	Lease() time.Duration
	// Governance returns a digest of the governing documents.
	Governance() uint64
	// TakeFrom fetches the documents that another store has and this one lacks.
	TakeFrom(context.Context, rpc.Endpoint) error
}

// Config is what a Holder needs from its store.
type Config struct {
	Peers *peers.Table
	Board Board
	// Doubted reports whether this store may lack a document that it acknowledged.
	Doubted func() bool
	// Address returns where this process runs, and Admit fails if it, or a caller that runs at from, is no longer its store.
	Address func() string
	Admit   func(ctx context.Context, from string) error
	Rider   Rider // or nil
}

// A Rider uses the waves to put a question to all the stores. Each wave gathers an answer, and the next spreads it.
type Rider interface {
	// Gather returns this store's answer, joined with those of the stores below it.
	Gather(below [][]byte) []byte
	// Learn takes what a wave has gathered.
	Learn([]byte)
}

// A Holder keeps one store's lease. It is safe for concurrent use.
type Holder struct {
	Config
	process uint64 // tells this one from any before or after it
	began   time.Time

	current      latest                    // as of when this store is current
	polled       latest                    // the same, leaving out what relays have told it
	waved        latest                    // the same, by the waves alone
	relayed      atomic.Bool               // Run last got a lease
	refusedSince atomic.Pointer[time.Time] // when a relay had no quorum, if none has given a lease since
	gathered     atomic.Pointer[[]byte]    // by the last wave that this store began
	renewals     singleflight.Group
	polls        singleflight.Group

	mu        sync.Mutex
	syncs     map[string]synced     // the latest with each store
	lastPoll  time.Time             // when it began
	lastWaves [mostRelays]time.Time // when one came from the relay of each rank
	tickets   map[string][]keptTicket
}

// New returns a holder that has no lease yet.
func New(c Config) *Holder {
	return &Holder{Config: c, process: rand.Uint64(), began: time.Now(), syncs: map[string]synced{}, tickets: map[string][]keptTicket{}}
}

// Register adds the calls that other stores make.
func (h *Holder) Register(home *http.ServeMux) {
	callDigest.Handle(home, peers.FromStore(h.serveDigest))
	callWave.Handle(home, peers.FromStore(h.serveWave))
	callRelay.Handle(home, peers.FromStore(h.serveRelay))
}

// A latest is a time that only advances.
type latest struct{ at atomic.Pointer[time.Time] }

func (l *latest) reaches(t time.Time) bool {
	at := l.at.Load()
	return at != nil && !at.Before(t)
}

func (l *latest) advance(to time.Time) {
	for at := l.at.Load(); (at == nil || at.Before(to)) && !l.at.CompareAndSwap(at, &to); {
		at = l.at.Load()
	}
}

// CurrentSince reports whether this store has every governing document that was on a quorum at a time. It makes no call.
func (h *Holder) CurrentSince(t time.Time) bool {
	// Among many stores, repair alone reaches no quorum.
	return h.current.reaches(t) || len(h.Peers.Layout().Now.Stores) <= peers.FewStores && h.polledSince(t)
}

// Age returns how long ago this store was last current, if that is within a lease. It makes no call.
func (h *Holder) Age() (age time.Duration, leased bool) {
	now := time.Now()
	h.CurrentSince(now) // which counts the latest rounds of repair
	if !h.current.reaches(now.Add(-h.Board.Lease())) {
		return 0, false
	}
	return time.Since(*h.current.at.Load()), true
}

// Current returns once this store has every revocation, and whatever else governs, that was published before the call.
func (h *Holder) Current(ctx context.Context) error {
	now, lease := time.Now(), h.Board.Lease()
	// A store whose place in the tree has just changed uses five sixths of its lease. To hurry the relays then would have them all poll.
	if h.relayed.Load() && h.current.reaches(now.Add(-lease*7/8)) || h.CurrentSince(now.Add(-lease/2)) {
		return nil
	}
	// The first renewal may have begun too long before the call. While the lease lasts, it is renewed aside.
	for range 2 {
		renewal := h.renew(time.Now().Add(-lease / 4))
		if h.CurrentSince(now.Add(-lease)) {
			return nil
		}
		select {
		case r := <-renewal:
			if h.CurrentSince(now.Add(-lease)) {
				return nil
			} else if r.Err != nil {
				return r.Err
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", h.errNoQuorum(), ctx.Err())
		}
	}
	return h.errNoQuorum()
}

// Refresh begins to make this store current as of a time, unless it is. It does not wait.
func (h *Holder) Refresh(since time.Time) {
	if !h.CurrentSince(since) {
		h.renew(since)
	}
}

func (h *Holder) renew(since time.Time) <-chan singleflight.Result {
	return h.renewals.DoChan("", func() (any, error) {
		switch h.askRelays() {
		case granted:
			return nil, nil
		case withheld:
			return nil, h.errNoQuorum()
		default:
			return nil, (<-h.joinPoll(since)).Err
		}
	})
}

func (h *Holder) errNoQuorum() error {
	return fmt.Errorf("%w: %s cannot reach a majority of its network's stores, so it may not know of a revocation", rpc.ErrUnavailable, h.Peers.Self)
}
