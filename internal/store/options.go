package store

import (
	"context"

	"example.org/entente/internal/model/record"
)

// ReadOptions say how a Query is to be answered. The zero value asks for a default read.
type ReadOptions struct {
	// Prefer names the store to try first for each partition, if any.
	Prefer func(record.Partition) string
	// Stale lets a partition that has no majority be answered anyway.
	Stale bool
	// Unconfirmed says that an earlier read of the same answer was. No replica then vouches for anything, so that rows,
	// filters and counts all agree with the answer's label.
	Unconfirmed bool

	mending bool // the read is part of ending a loss, and so is answered while one is open
}

// AskWith is Ask under some options.
func (q Query[Req, Resp]) AskWith(ctx context.Context, s *Store, parts []record.Partition, with ReadOptions, req Req) ([]Resp, Freshness, error) {
	return q.ask(ctx, s, with, queryRequest[Req]{Partitions: parts, Request: req})
}
