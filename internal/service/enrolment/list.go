package enrolment

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/topn"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/store"
)

// List returns up to limit enrolments whose names come after the one given, in order.
func (r *Roster) List(ctx context.Context, after string, limit int) ([]Enrolment, error) {
	pages, _, err := r.list().Ask(ctx, r.store, nil, false, listing{after, limit})
	if err != nil {
		return nil, fmt.Errorf("list enrolments: %w", err)
	}
	all := slices.SortedFunc(slices.Values(slices.Concat(pages...)), byName)
	all = all[:min(limit, len(all))]
	var codes []string
	for _, e := range all {
		codes = append(codes, e.Codes...)
	}
	held, err := r.read(ctx, codes...)
	if err != nil {
		return nil, fmt.Errorf("list enrolments: %w", err)
	}
	for i, e := range all {
		if slices.ContainsFunc(e.Codes, func(code string) bool { return len(standing(held[code], holderAttribute)) > 0 }) {
			all[i].Codes = nil
		}
	}
	return all, nil
}

type listing struct {
	After string
	Limit int
}

func byName(a, b Enrolment) int { return cmp.Compare(a.Name, b.Name) }

func (r *Roster) list() store.Query[listing, []Enrolment] {
	return store.Query[listing, []Enrolment]{
		Name: "roster/list",
		Run: func(_ context.Context, shards []store.Shard, req listing) ([]Enrolment, error) {
			page := topn.New(req.Limit, byName)
			for _, shard := range shards {
				all, err := r.rolls[shard.Partition].read(shard)
				if err != nil {
					return nil, err
				}
				for _, e := range all[sort.Search(len(all), func(i int) bool { return all[i].Name > req.After }):] {
					if bound := page.Bound(); bound != nil && byName(e, *bound) > 0 {
						break
					}
					page.Add(e)
				}
			}
			return page.Sorted(), nil
		},
	}
}

// A roll keeps a partition's enrolments for a while, in order of name. Every page has a few
// from each partition, and to unpack them all for each would make a walk through the list quadratic.
type roll struct{ kept atomic.Pointer[rollCall] }

type rollCall struct {
	held       frontier.Frontier // before they were read
	enrolments []Enrolment
}

func (r *roll) read(shard store.Shard) ([]Enrolment, error) {
	const keptFor = time.Minute
	call := &rollCall{held: shard.Private()}
	same := func(a, b frontier.Entry) bool { return a.Log == b.Log && slices.Equal(a.Held, b.Held) }
	if kept := r.kept.Load(); kept != nil && slices.EqualFunc(kept.held, call.held, same) {
		return kept.enrolments, nil
	}
	err := scan(shard, sourcePrefix, "", func(history []record.Record) bool {
		if e, ok := enrolmentOf(entriesOf(history)); ok {
			call.enrolments = append(call.enrolments, e)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	if r.kept.Swap(call) == nil {
		time.AfterFunc(keptFor, func() { r.kept.Store(nil) })
	}
	return call.enrolments, nil
}
