package importer

import (
	"context"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// lifted remembers the graver words that an import has ended, by a hash of their facts.
type lifted struct {
	mu     sync.Mutex
	byFact map[uint64]*record.Value
	values map[record.Value]*record.Value // most are alike
}

func hashOf(key answer.Key) uint64 {
	return xxh3.HashStringSeed(key.Attribute, xxh3.HashString(key.Thing))
}

func (l *lifted) note(r *Report) {
	if r.lifts == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byFact == nil {
		l.byFact, l.values = map[uint64]*record.Value{}, map[record.Value]*record.Value{}
	}
	if l.values[*r.lifts] == nil {
		l.values[*r.lifts] = r.lifts
	}
	l.byFact[hashOf(r.key())] = l.values[*r.lifts]
}

// undo puts back the graver words that this import has ended, since a list that overtook it may have
// confirmed them and sent nothing. If there were any, it returns ErrOvertaken.
func (c *comparison) undo(ctx context.Context) error {
	total, err := c.eachPass(ctx, workers, true, func(ctx context.Context, p *pass, _ []*statement) error {
		out := &sender{comparison: c}
		p.take = out.add
		for _, h := range p.facts {
			if err := p.report(ctx, p.restore(h), h); err != nil {
				return err
			}
		}
		return out.flush(ctx)
	})
	if err == nil && total.Reports() > 0 {
		return fmt.Errorf("%w, so %d values were put back", ErrOvertaken, total.Reports())
	}
	return err
}

// restore returns the report that takes the place of this import's on a fact, if that stands and is less cautious than another.
func (p *pass) restore(h *answer.Listed) Report {
	for _, l := range h.Standing {
		if !l.List.Mine || l.List.File != p.list.File || !l.List.At.Equal(p.list.At) {
			continue
		}
		d := p.decide(Report{Outcome: Changed, Observation: intake.Observation{Thing: h.Thing, Attribute: h.Attribute, HomeOnly: l.HomeOnly}}, h)
		d.say(l.Value)
		graver := d.gravest()
		if before := p.lifted.byFact[hashOf(d.key())]; before != nil && (graver == nil || d.graver(*before, *graver)) {
			graver = before
		}
		if graver != nil {
			d.say(*graver)
			d.finish()
			return d.Report
		}
	}
	return Report{}
}
