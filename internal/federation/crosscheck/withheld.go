package crosscheck

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// callLists asks for the list of each of some partitions, unless it has the digest that is given.
const callLists rpc.Method[map[record.Partition]uint64, map[record.Partition]list] = "store/log-fingerprints"

// A list has each log of a third network that a store Shows to a partner, and that they do not have in common.
type list []logFingerprint

type logFingerprint struct {
	_       struct{} `cbor:",toarray"`
	Spans   []frontier.Span
	Records uint64
}

func (l list) digest() uint64 {
	if len(l) == 0 {
		return 0
	}
	return xxh3.Hash(wire.MustMarshal(l))
}

type listKey struct {
	partition record.Partition
	partner   string
}

// A comparison is the last list that has been dealt with.
type comparison struct {
	digest uint64
	at     time.Time
}

// A survey is what one log was found to hold.
type survey struct {
	tally      logstore.Tally
	restricted []string // the kinds that were looked for
	found      []string
}

// survey reads a log only if it has grown, or its origin's restricted kinds have changed.
func (c *Checker) survey(rules *sharing.Rules, log frontier.Log) (survey, error) {
	kept, _ := c.surveys.Load(log)
	was, _ := kept.(survey)
	s := survey{restricted: rules.Restricted(log.Origin)}
	if slices.Equal(was.restricted, s.restricted) && slices.Equal(was.tally.Spans, c.Ledger.Frontier(log.Partition).Held(log).Spans(log)) {
		return was, nil
	}
	var err error
	if s.tally, err = c.Ledger.TallyOf(log.Partition, log.Origin, func(other frontier.Log) bool { return other == log }, was.tally); err != nil {
		return s, err
	}
	for _, span := range s.tally.Spans {
		if err := c.Ledger.Replay(span, func(_ frontier.Span, things logstore.Things) error {
			return things(func(records []record.Record) bool {
				if i := sharing.Among(s.restricted, records[0].Thing); i >= 0 && !slices.Contains(s.found, s.restricted[i]) {
					s.found = append(s.found, s.restricted[i])
				}
				return true
			})
		}); err != nil {
			return s, err
		}
	}
	c.surveys.Store(log, s)
	return s, nil
}

// shown returns what a partner may be shown of a third network's log: all that is held if it may have the log, or if the
// log is from before a rule and proves to have nothing that is withheld from it. The partner can tell that much by the copies that it gets.
func (c *Checker) shown(state *metadata.State, log frontier.Log, partner string) logstore.Tally {
	rules := state.Sharing()
	if !log.Lane.Shared() || log.Origin == state.Home() || log.Origin == partner || state.Withholds(log.Origin, partner) || !rules.MayName(log, partner) {
		return logstore.Tally{}
	}
	s, err := c.survey(rules, log)
	if err != nil || slices.ContainsFunc(s.found, func(kind string) bool { return rules.Withholds(log.Origin, kind, partner) }) {
		return logstore.Tally{}
	}
	return s.tally
}

// Shows reports whether a partner may be sent a span so that it can compare it with its own.
func (c *Checker) Shows(span frontier.Span, partner string) bool {
	return slices.ContainsFunc(c.shown(c.Board.State(), span.Log, partner).Spans, func(held frontier.Span) bool { return held.Range.Contains(span.Range) })
}

func (c *Checker) serveLists(ctx context.Context, known map[record.Partition]uint64) (map[record.Partition]list, error) {
	partner := rpc.Caller(ctx).Network
	if err := c.admit(partner, len(known)); err != nil {
		return nil, err
	}
	state, lists := c.Board.State(), map[record.Partition]list{}
	inCommon := common(state, partner)
	for p, digest := range known {
		var l list
		for _, e := range c.Ledger.Frontier(p).Only(func(log frontier.Log) bool { return !inCommon(log) }) {
			if err := ctx.Err(); err != nil {
				return nil, err
			} else if t := c.shown(state, e.Log, partner); len(t.Spans) > 0 {
				l = append(l, logFingerprint{Spans: t.Spans, Records: t.Sum.Lo})
			}
		}
		if l.digest() != digest {
			lists[p] = l
		}
	}
	return lists, nil
}

// checkWithheld is Check for the logs that home and a partner do not have in common. What it asks says nothing of those that home holds.
func (c *Checker) checkWithheld(ctx context.Context, partner string, store rpc.Endpoint, parts []record.Partition) error {
	state := c.Board.State()
	restricts := func(origin string) bool { return origin != partner && len(state.Sharing().Restricted(origin)) > 0 }
	if partner == state.Home() || state.ProtocolWith(partner) < metadata.Protocol3 || !slices.ContainsFunc(state.Others(), restricts) {
		return nil
	}
	if c.compared == nil {
		c.compared = map[listKey]comparison{}
	}
	known := map[record.Partition]uint64{}
	for _, p := range parts {
		if last := c.compared[listKey{p, partner}]; time.Since(last.at) < lookAgainAfter {
			known[p] = last.digest
		} else {
			known[p] = 0
		}
	}
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	lists, err := callLists.Call(asking, store, known)
	if err != nil {
		return nil //nolint:nilerr // the link is down, or the partner is busy, and these partitions will have another turn
	}
	for _, p := range parts {
		l, changed := lists[p]
		if !changed {
			continue
		}
		spans := c.unlike(state.Sharing(), p, l)
		if len(spans) > 0 && time.Since(c.examined[p]) < lookAgainAfter {
			continue
		} else if err := c.examine(ctx, fetch.CallToCompare, store, spans); err != nil {
			return err
		}
		if c.compared[listKey{p, partner}] = (comparison{l.digest(), time.Now()}); len(spans) > 0 {
			c.examined[p] = time.Now()
			return nil
		}
	}
	return nil
}

// unlike returns a list's spans of the logs of which this store holds some part, but not the same.
func (c *Checker) unlike(rules *sharing.Rules, p record.Partition, theirs list) (spans []frontier.Span) {
	held := c.Ledger.Frontier(p)
	for _, f := range theirs {
		if len(f.Spans) == 0 {
			continue
		}
		log := f.Spans[0].Log
		if log.Origin == c.Ledger.Home || !log.Lane.Shared() || len(held.Held(log)) == 0 {
			continue
		}
		if ours, err := c.survey(rules, log); err == nil && (ours.tally.Sum.Lo != f.Records || !slices.Equal(ours.tally.Spans, f.Spans)) {
			spans = append(spans, f.Spans...)
		}
	}
	return spans
}
