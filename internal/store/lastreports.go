package store

import (
	"context"
	"time"

	"example.org/entente/internal/federation/divide"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
)

// Substitute returns once divide.Copier.Substitute has finished, at a replica of the request's partition.
func (a Archives) Substitute(ctx context.Context, req divide.Request) (found, uncopied []frontier.Span, _ error) {
	for {
		results, _, err := a.substituteQuery().AskWith(ctx, a.store, partitionsOf(req.Wanted[:1]), ReadOptions{Prefer: a.replica(0)}, req)
		if err != nil {
			return nil, nil, err
		} else if r := results[0]; r.Done {
			return r.Found, r.Uncopied, nil
		}
		host.Sleep(ctx, 100*time.Millisecond)
	}
}

func (a Archives) substituteQuery() Query[divide.Request, divide.Substitution] {
	return Query[divide.Request, divide.Substitution]{"substitute", func(ctx context.Context, shards []Shard, req divide.Request) (divide.Substitution, error) {
		return a.store.copier.Substitute(ctx, shards[0].Partition, req, time.Now().Add(time.Second))
	}}
}

// Expect is pull.Puller.Expect.
func (a Archives) Expect(origin string, all, urgent int64) {
	a.store.Puller.Expect(origin, all, urgent)
}
