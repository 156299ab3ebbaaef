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
)

// callLists asks for the list of each of some partitions, unless it has the digest that is given.
const callLists rpc.Method[map[record.Partition]uint64, map[record.Partition]list] = "store/log-fingerprints"

// A list has each log of a third network that a store and a partner do not have in common, and in which is a record that the partner may have.
type list []logFingerprint

type logFingerprint struct {
	_       struct{} `cbor:",toarray"`
	Spans   []frontier.Span
	Records uint64
	// Without has the kinds that are left out, if the log has a record of one of them. Such a log cannot be shown (sifted.go).
	Without []string
}

func fingerprintOf(s survey, withheld []string) logFingerprint {
	rest := s.without(withheld)
	f := logFingerprint{Records: rest.sum.Lo}
	for _, span := range s.spans {
		if span.Range = span.Range.Within(rest.reach); span.Len() > 0 {
			f.Spans = append(f.Spans, span)
		}
	}
	if s.hasAny(withheld) {
		f.Without = withheld
	}
	return f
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

// surveyFor returns what a third network's log holds, if a partner may be told of it at all, and those of its kinds that are withheld from the partner.
func (c *Checker) surveyFor(state *metadata.State, log frontier.Log, partner string) (s survey, withheld []string) {
	rules := state.Sharing()
	if !log.Lane.Shared() || log.Origin == state.Home() || log.Origin == partner || state.Withholds(log.Origin, partner) || !rules.MayName(log, partner) {
		return survey{}, nil
	}
	s, err := c.survey(rules, log)
	if err != nil {
		return survey{}, nil
	}
	return s, slices.DeleteFunc(slices.Clone(s.restricted), func(kind string) bool { return !rules.Withholds(log.Origin, kind, partner) })
}

// Shows reports whether a partner may be sent a span so that it can compare it with its own: if it may have the log, or if the
// log is from before a rule and proves to have nothing that is withheld from it. The partner can tell that much by the copies that it gets.
func (c *Checker) Shows(span frontier.Span, partner string) bool {
	s, withheld := c.surveyFor(c.Board.State(), span.Log, partner)
	return !s.hasAny(withheld) && slices.ContainsFunc(s.spans, func(held frontier.Span) bool { return held.Range.Contains(span.Range) })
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
			} else if f := fingerprintOf(c.surveyFor(state, e.Log, partner)); len(f.Spans) > 0 {
				l = append(l, f)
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
		unlike := c.unlike(state.Sharing(), p, l)
		if len(unlike) > 0 && time.Since(c.examined[p]) < lookAgainAfter {
			continue
		} else if err := c.examineListed(ctx, partner, store, unlike); err != nil {
			return err
		}
		if c.compared[listKey{p, partner}] = (comparison{l.digest(), time.Now()}); len(unlike) > 0 {
			c.examined[p] = time.Now()
			return nil
		}
	}
	return nil
}

// unlike returns those of a list's logs of which this store holds some part, but not the same records.
func (c *Checker) unlike(rules *sharing.Rules, p record.Partition, theirs list) list {
	held := c.Ledger.Frontier(p)
	return slices.DeleteFunc(slices.Clone(theirs), func(f logFingerprint) bool {
		if len(f.Spans) == 0 {
			return true
		}
		log := f.Spans[0].Log
		if log.Origin == c.Ledger.Home || !log.Lane.Shared() || len(held.Held(log)) == 0 {
			return true
		}
		ours, err := c.survey(rules, log)
		return err != nil || ours.without(f.Without).sum.Lo == f.Records
	})
}

// examineListed fetches the blocks of the logs that can be shown, and compares the others by their records' hashes.
func (c *Checker) examineListed(ctx context.Context, partner string, store rpc.Endpoint, logs list) error {
	var shown []frontier.Span
	for _, f := range logs {
		if len(f.Without) == 0 {
			shown = append(shown, f.Spans...)
		} else if err := c.examineSifted(ctx, partner, store, f.Spans[0].Log); err != nil {
			return err
		}
	}
	return c.examine(ctx, fetch.CallToCompare, store, shown)
}
