package api

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// growth keeps one source from piling more claims on a fact than a store can judge. Asking a replica
// for each write would cost too much, so it counts reports, and asks after some thousands.
type growth struct {
	counts    [1 << 18]atomic.Uint32 // by the hash of a pile; those that share one are asked about sooner
	overgrown sync.Map               // the piles that were lately found to be
}

// A pile is one source's reports on one fact.
type pile struct {
	source string
	key    answer.Key
}

const (
	reportsBetweenLooks = 4096
	overgrownFor        = time.Minute
)

var pileSeed = maphash.MakeSeed()

func pileOf(r *record.Record) pile { return pile{r.Teller.Source, keyOf(r)} }

func (g *growth) count(p pile) *atomic.Uint32 {
	return &g.counts[maphash.Comparable(pileSeed, p)%uint64(len(g.counts))]
}

// putOffOvergrown leaves the reports on such facts for their sender to send again.
func (d *draft) putOffOvergrown(ctx context.Context) {
	g, due := &d.growth, map[pile]bool{}
	for i := range d.records {
		if p := pileOf(&d.records[i]); g.count(p).Add(1) > reportsBetweenLooks {
			due[p] = false
		}
	}
	if len(due) == 0 {
		return
	}
	for p := range due {
		due[p] = d.isOvergrown(ctx, p)
	}
	next := 0
	for i := range d.results {
		if d.results[i].Error != "" {
			continue
		}
		r := &d.records[next]
		if over, looked := due[pileOf(r)]; over && !d.reader.Graces(r.Teller.Source, r) {
			d.results[i], r.Teller = intake.Result{Error: tooManyClaims, Retry: true}, nil
		} else if looked {
			g.count(pileOf(r)).Add(1) // the look has not seen it
		}
		next++
	}
	d.records = slices.DeleteFunc(d.records, func(r record.Record) bool { return r.Teller == nil })
}

const tooManyClaims = "attribute: this source has as many reports standing on this fact as the stores can judge; they need more --memory"

// isOvergrown is false if no replica answers, and then the pile's next report asks again.
func (s *Server) isOvergrown(ctx context.Context, p pile) bool {
	if _, known := s.growth.overgrown.Load(p); known {
		return true
	}
	over, err := s.reader.Overgrown(ctx, p.source, p.key)
	if over {
		p.key = answer.Key{Thing: strings.Clone(p.key.Thing), Attribute: strings.Clone(p.key.Attribute)}
		s.growth.overgrown.Store(p, true)
		time.AfterFunc(overgrownFor, func() { s.growth.overgrown.Delete(p) })
	} else if err == nil {
		s.growth.count(p).Store(0)
	}
	return over
}
