package store

import (
	"context"
	"io"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
)

type (
	TableRequest = fetch.TableRequest
	TableNews    = fetch.TableNews
)

const CallMakeTable = fetch.CallMakeTable

// ServePartnerFetch answers a fetch honestly.
func (s *Store) ServePartnerFetch(ctx context.Context, req FetchRequest, w io.Writer) error {
	return s.exporter.ServeFetch(ctx, req, w)
}

// Export returns a span's blocks as they would cross.
func (s *Store) Export(span frontier.Span) ([]block.Block, error) { return s.ledger.Serve(span, true) }
