package export_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"example.org/entente/internal/federation/export"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/testkit/member"
)

// A linked is a replica that serves every partner but those that it has an error for.
type linked struct {
	watch.Replica
	paused map[string]error
}

func (l linked) MayServe(partner string) error { return l.paused[partner] }

func TestAPartnerGetsOnlySharedLanesAndOnlyWhileLinked(t *testing.T) {
	t.Parallel()
	home, partner := member.Pair(t)
	shared, secret := home.Block(frontier.Bulk, frontier.Range{To: 3}, "open"), home.Block(frontier.Home, frontier.Range{To: 3}, "closed")
	if err := home.Ledger.Put(shared, secret); err != nil {
		t.Fatal(err)
	}
	x := export.New(t.Context(), export.Config{
		Identity: home.Identity, Board: home.Board, Ledger: home.Ledger, Sending: func(int) {},
		Replica: linked{paused: map[string]error{"ostia": rpc.ErrUnavailable}},
	})
	for _, c := range []struct {
		caller      string
		asked, sent []frontier.Span
		err         error
	}{
		{"tessaly", []frontier.Span{shared.Span}, []frontier.Span{shared.Span}, nil},
		{"tessaly", []frontier.Span{shared.Span, secret.Span}, nil, rpc.ErrRefused},
		{"ostia", []frontier.Span{shared.Span}, nil, rpc.ErrUnavailable},
	} {
		var answer bytes.Buffer
		err := x.ServeFetch(rpc.WithCaller(t.Context(), rpc.Peer{Network: c.caller}), fetch.Request{Spans: c.asked}, &answer)
		blocks, _ := partner.Fetcher.ReadBlocks(&answer, c.asked, nil)
		if !errors.Is(err, c.err) || !slices.Equal(block.Spans(blocks), c.sent) || answer.Len() > 0 {
			t.Errorf("%s asked for %v, and got %v and %d bytes more: %v", c.caller, c.asked, block.Spans(blocks), answer.Len(), err)
		}
	}
}
