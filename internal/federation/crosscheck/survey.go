package crosscheck

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/storage/logstore"
)

// A survey is what one log was found to hold.
type survey struct {
	spans      []frontier.Span
	restricted []string          // the kinds that were looked for
	found      map[string]amount // by those kinds, with "" for all others
}

// An amount is some of a log's records.
type amount struct {
	sum   record.Sum
	reach frontier.Range // from the first block that has one to the last
}

func (a amount) plus(b amount) amount {
	if a.reach.Len() > 0 {
		b.reach = frontier.Range{From: min(a.reach.From, b.reach.From), To: max(a.reach.To, b.reach.To)}
	}
	return amount{a.sum.Plus(b.sum), b.reach}
}

func (s survey) hasAny(kinds []string) bool {
	return slices.ContainsFunc(kinds, func(kind string) bool { return s.found[kind].reach.Len() > 0 })
}

func (s survey) without(kinds []string) (rest amount) {
	for kind, a := range s.found {
		if kind == "" || !slices.Contains(kinds, kind) {
			rest = rest.plus(a)
		}
	}
	return rest
}

// survey reads a log only if it has grown, or its origin's restricted kinds have changed.
func (c *Checker) survey(rules *sharing.Rules, log frontier.Log) (survey, error) {
	kept, _ := c.surveys.Load(log)
	s := survey{spans: c.Ledger.Frontier(log.Partition).Held(log).Spans(log), restricted: rules.Restricted(log.Origin), found: map[string]amount{}}
	if was, ok := kept.(survey); ok && slices.Equal(was.restricted, s.restricted) && slices.Equal(was.spans, s.spans) {
		return was, nil
	}
	err := c.eachThing(s.spans, func(block frontier.Range, records []record.Record) {
		kind, a := "", amount{reach: block}
		if i := sharing.Among(s.restricted, records[0].Thing); i >= 0 {
			kind = s.restricted[i]
		}
		for i := range records {
			a.sum = a.sum.Plus(records[i].Sum())
		}
		s.found[kind] = s.found[kind].plus(a)
	})
	if err == nil {
		c.surveys.Store(log, s)
	}
	return s, err
}

// eachThing yields each block's records of each thing. Blocks may overlap, so it can yield a record twice.
func (c *Checker) eachThing(spans []frontier.Span, yield func(block frontier.Range, records []record.Record)) error {
	for _, span := range spans {
		if err := c.Ledger.Replay(span, func(block frontier.Span, things logstore.Things) error {
			return things(func(records []record.Record) bool {
				yield(block.Range, records)
				return true
			})
		}); err != nil {
			return err
		}
	}
	return nil
}
