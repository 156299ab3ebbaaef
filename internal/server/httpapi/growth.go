package httpapi

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/service/ingest"
)

// growth keeps sources from piling more claims on a fact than a store can judge. Asking a replica
// for each write would cost too much, so it counts reports, and asks after some thousands.
type growth struct {
	counts [1 << 18]atomic.Uint32 // by the hash of a fact; those that share one are asked about sooner
	piles  sync.Map               // by fact, of those on which some source was lately found to have its share
	piled  atomic.Int32           // at least as many as those, and mostly none
}

// A pile is what a replica said of a fact, and what this store has added since.
type pile struct {
	mu sync.Mutex
	ingest.Pile
}

const (
	reportsBetweenLooks = 4096
	overgrownFor        = time.Minute
)

var pileSeed = maphash.MakeSeed()

func (g *growth) count(key answer.Key) *atomic.Uint32 {
	return &g.counts[maphash.Comparable(pileSeed, key)%uint64(len(g.counts))]
}

// pileOf returns the pile of a record's fact, or nil.
func (g *growth) pileOf(r *record.Record) *pile {
	known, _ := g.piles.Load(keyOf(r))
	p, _ := known.(*pile)
	return p
}

// full reports whether a record's source is known to have its share of the fact.
func (g *growth) full(r *record.Record) bool {
	p := g.pileOf(r)
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.Full(r.Teller.Source)
}

// take counts a record into its source's share of the fact. It returns false if that is full.
func (g *growth) take(r *record.Record) bool {
	p := g.pileOf(r)
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Full(r.Teller.Source) {
		return false
	}
	if lineage, _ := verdict.LineageOf(r); lineage != verdict.FirstHand {
		p.Own[r.Teller.Source]++
		p.Left--
	}
	return true
}

// putOffOvergrown leaves the reports of such sources for their sender to send again.
func (d *draft) putOffOvergrown(ctx context.Context) {
	g, due, piled := &d.growth, map[answer.Key]bool{}, d.growth.piled.Load() > 0
	for i := range d.rows {
		if r := &d.rows[i].Record; d.rows[i].Err == nil && (!piled || !g.full(r)) && g.count(keyOf(r)).Add(1) > reportsBetweenLooks {
			due[keyOf(r)] = true
		}
	}
	for key := range due {
		d.lookAtPile(ctx, key)
	}
	if len(due) == 0 && !piled {
		return
	}
	for i := range d.rows {
		switch row, r := &d.rows[i], &d.rows[i].Record; {
		case row.Err != nil:
		case !g.take(r) && !d.ingest.Graces(r.Teller.Source, r):
			row.Err = rejection{why: tooManyClaims, retry: true}
		case due[keyOf(r)]:
			g.count(keyOf(r)).Add(1) // the look has not seen it
		}
	}
}

const tooManyClaims = "attribute: this source has as many reports standing on this fact as the stores can judge; they need more --memory"

// lookAtPile asks a replica about a fact. If none answers, or once the answer is old, the fact's next report asks again.
func (s *Server) lookAtPile(ctx context.Context, key answer.Key) {
	g, count := &s.growth, s.growth.count(key)
	count.Store(0)
	said, err := s.ingest.Pile(ctx, key)
	if err != nil {
		count.Store(reportsBetweenLooks)
		return
	} else if said.Own == nil {
		g.piles.Delete(key)
		return
	}
	key, p := answer.Key{Thing: strings.Clone(key.Thing), Attribute: strings.Clone(key.Attribute)}, &pile{Pile: said}
	g.piles.Store(key, p)
	g.piled.Add(1)
	time.AfterFunc(overgrownFor, func() {
		if g.piled.Add(-1); g.piles.CompareAndDelete(key, p) {
			count.Store(reportsBetweenLooks)
		}
	})
}
