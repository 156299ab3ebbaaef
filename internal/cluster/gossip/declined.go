package gossip

import (
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

const (
	// maxDeclined bounds what is remembered for one partner. It is more than a
	// member's budgets hold, of documents of the least size.
	maxDeclined = 1 << 19
	// declineFor is how long a partner is spared from sending a document again.
	declineFor = time.Hour
)

// declined remembers the documents that each partner holds and that this store has
// left out, and shows them to that partner as if they were held. Otherwise a relay
// would send the same batch of a third network's for ever, and never get to its own.
type declined struct {
	mu       sync.Mutex
	partners map[string]*refusals
}

type refusals struct {
	networks map[trust.DocumentID]uint32
	since    time.Time
	terms    terms // under which they were left out

	of   *snapshot
	view *view
}

// terms is what can make a document welcome that was not.
type terms struct {
	treaty string
	votes  int
	// A rotation, or a store's word, may keep what a rotation left out.
	rotations, kept int
	// A roster that was past its budget is wanted once its map has been named.
	rosters uint64
}

func termsOf(state *metadata.State) terms {
	t := terms{treaty: state.TreatyDigest(), rotations: state.RotationsHeld(), kept: len(state.Statements(metadata.Kept)) + len(state.Statements(metadata.Countersigned))}
	for _, lacking := range state.RefusedRosters() {
		for _, id := range lacking {
			t.rosters ^= xxh3.HashString(string(id))
		}
	}
	for _, a := range state.Applications() {
		t.votes += 1 + len(a.Signed)
	}
	for _, d := range state.Drafts() {
		if slices.Contains(d.Signed, state.Home()) {
			t.votes++
		}
	}
	return t
}

// current returns what still stands of a partner's refusals, or nil.
func (d *declined) current(state *metadata.State, partner string) *refusals {
	if r := d.partners[partner]; r != nil && (r.terms != termsOf(state) || time.Since(r.since) > declineFor) {
		delete(d.partners, partner)
	}
	return d.partners[partner]
}

// note remembers those of a partner's documents that state does not hold, and reports whether any is new.
func (d *declined) note(state *metadata.State, partner string, docs []metadata.Document) (news bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.current(state, partner)
	if r == nil {
		r = &refusals{networks: map[trust.DocumentID]uint32{}, since: time.Now(), terms: termsOf(state)}
		d.partners[partner] = r
	}
	for _, doc := range docs {
		id := doc.ID()
		if _, known := r.networks[id]; known || state.Has(id) || len(r.networks) >= maxDeclined {
			continue
		}
		if c, err := doc.Open(); err == nil {
			r.networks[id], r.of, news = numberOf(c.Anchor), nil, true
		}
	}
	return news
}

// view returns the shared view, with a partner's declined documents in it.
func (d *declined) view(now *snapshot, partner string) *view {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.current(now.state, partner)
	if r == nil {
		return now.shared()
	}
	if r.of != now {
		r.of, r.view = now, newSharedView(now.state, now.unchecked)
		for id, network := range r.networks {
			if i := slices.IndexFunc(r.view.shelves, func(s *shelf) bool { return s.network == network }); i >= 0 && !now.state.Has(id) {
				r.view.shelves[i].add(tagOf(id), nowhere)
			}
		}
	}
	return r.view
}
