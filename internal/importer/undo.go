package importer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// graver is the word that a report ends, if that is more cautious: with home-only claims, and without.
type graver struct{ here, abroad *record.Value }

// lifted remembers the graver words that an import has ended, by a hash of their facts.
type lifted struct {
	mu     sync.Mutex
	byFact map[uint64]graver
	values map[record.Value]*record.Value // most are alike
}

func hashOf(key answer.Key) uint64 {
	return xxh3.HashStringSeed(key.Attribute, xxh3.HashString(key.Thing))
}

func (l *lifted) note(r *Report) {
	if r.lifts == (graver{}) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byFact == nil {
		l.byFact, l.values = map[uint64]graver{}, map[record.Value]*record.Value{}
	}
	l.byFact[hashOf(r.key())] = graver{l.intern(r.lifts.here), l.intern(r.lifts.abroad)}
}

func (l *lifted) intern(v *record.Value) *record.Value {
	if v == nil {
		return nil
	}
	if l.values[*v] == nil {
		l.values[*v] = v
	}
	return l.values[*v]
}

// undo puts back the graver words that this import has ended, since a list that overtook it may have
// confirmed them and sent nothing. If there were any, it returns ErrOvertaken.
func (c *comparison) undo(ctx context.Context) error {
	total, err := c.eachPass(ctx, workers, true, func(ctx context.Context, p *pass, _ []*statement) error {
		out := &sender{comparison: c}
		p.take = out.add
		for _, h := range p.facts {
			for _, r := range p.restore(h) {
				if err := p.report(ctx, r, h); err != nil {
					return err
				}
			}
		}
		return out.flush(ctx)
	})
	if err == nil && total.Reports() > 0 {
		return fmt.Errorf("%w, so %d values were put back", ErrOvertaken, total.Reports())
	}
	return err
}

// restore returns the reports that take the place of this import's on a fact, if that stands and is less cautious
// than another. What was shared is shared again, and a graver word that was kept at home follows it there.
func (p *pass) restore(held *answer.Listed) (reports []Report) {
	i := slices.IndexFunc(held.Standing, func(l answer.Listing) bool {
		return l.List.Mine && l.List.File == p.list.File && l.List.At.Equal(p.list.At)
	})
	if i < 0 {
		return nil
	}
	h, said, before := *held, held.Standing[i].Value, p.lifted.byFact[hashOf(answer.Key{Thing: held.Thing, Attribute: held.Attribute})]
	putBack := func(atHome bool, ended *record.Value) {
		d := p.decide(Report{Outcome: Changed, Observation: intake.Observation{Thing: h.Thing, Attribute: h.Attribute, HomeOnly: atHome}}, &h)
		d.say(said)
		word := d.gravest(atHome)
		if ended != nil && d.graver(*ended, said) && (word == nil || d.graver(*ended, *word)) {
			word = ended
		}
		if word == nil {
			return
		}
		d.say(*word)
		d.finish()
		said, reports = *word, append(reports, d.Report)
		h.Revision, h.Standing = record.Revision(d.Seq), append(slices.Clone(h.Standing), answer.Listing{Value: said, Bulletin: d.Bulletin})
	}
	if !held.Standing[i].HomeOnly {
		putBack(false, before.abroad)
	}
	putBack(true, before.here)
	return reports
}
