package store

import (
	"context"
	"slices"

	"example.org/entente/internal/model/record"
)

// AskEach is Ask for a write, whose partitions succeed or fail apart. With an error it still
// returns the responses of those that were answered. An open loss does not stop it: see Lost.
func (q Query[Req, Resp]) AskEach(ctx context.Context, s *Store, parts []record.Partition, req Req) ([]Resp, error) {
	return q.askEach(ctx, s, s.QuickHolder, parts, req)
}

// AskFirst is AskEach of each partition's first working replica, so that as a rule one store decides for it.
func (q Query[Req, Resp]) AskFirst(ctx context.Context, s *Store, parts []record.Partition, req Req) ([]Resp, error) {
	return q.askEach(ctx, s, func(p record.Partition) string { return s.peers.First(s.layout().Now.Replicas(p)) }, parts, req)
}

func (q Query[Req, Resp]) askEach(ctx context.Context, s *Store, prefer func(record.Partition) string, parts []record.Partition, req Req) ([]Resp, error) {
	replies, _, err := q.gather(ctx, s, prefer, queryRequest[Req]{Partitions: parts, Request: req})
	responses := make([]Resp, len(replies))
	for i := range replies {
		responses[i] = replies[i].Response
	}
	return responses, err
}

// QuickHolder returns the replica that a write had best ask: this store, unless it is none or is being passed over.
func (s *Store) QuickHolder(p record.Partition) string {
	if slices.Contains(s.layout().Now.Replicas(p), s.name) && !s.PassedOver() {
		return s.name
	}
	return s.router.Writer(p)
}

// Lost fails while a partition may lack something that was saved.
func (s *Store) Lost(p record.Partition) error { return s.Losses.UnlessWhole([]record.Partition{p}) }

// MayBeUnconfirmed reports whether a read of one of a store's partitions could be unconfirmed. It is for a look that passes no barrier, and makes no call.
func MayBeUnconfirmed(s *Store, p record.Partition) bool {
	return s.Losses.Suspects([]record.Partition{p}) || slices.ContainsFunc(s.layout().Now.Replicas(p), func(name string) bool { return s.peer(name).isUnconfirmed(p) })
}
