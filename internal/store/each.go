package store

import (
	"context"

	"entente/internal/record"
)

// AskEach is Ask for a write, whose partitions succeed or fail apart. With an error it still
// returns the responses of those that were answered. An open loss does not stop it: see Lost.
func (q Query[Req, Resp]) AskEach(ctx context.Context, s *Store, parts []record.Partition, req Req) ([]Resp, error) {
	replies, _, err := q.gather(ctx, s, func(record.Partition) string { return s.name }, queryRequest[Req]{Partitions: parts, Request: req})
	responses := make([]Resp, len(replies))
	for i := range replies {
		responses[i] = replies[i].Response
	}
	return responses, err
}

// Lost fails while a partition may lack something that was saved.
func (s *Store) Lost(p record.Partition) error { return s.unlessWhole([]record.Partition{p}) }
