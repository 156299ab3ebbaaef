package catalog

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

func TestABackupListsWhatAMajorityHasImported(t *testing.T) {
	imported := func(from, to uint64) []frontier.Span {
		return []frontier.Span{{Log: frontier.Log{Origin: "tessaly"}, Range: frontier.Range{From: from, To: to}}}
	}
	m, err := placement.Plan(nil, placement.Map{Copies: 3, Stores: []placement.Node{
		{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"},
	}})
	if err != nil {
		t.Fatal(err)
	}
	var home trust.Identity
	home.Network = "norvale"
	for _, down := range [][]string{{}, {"b"}, {"c"}, {"b", "c"}} {
		synctest.Test(t, func(t *testing.T) {
			taker := Taker{
				Identity: &home,
				Layout:   func() peers.Layout { return peers.Layout{Now: m} },
				ListAt: func(_ context.Context, store string, parts []record.Partition) (Listing, error) {
					if slices.Contains(down, store) {
						return Listing{}, rpc.ErrUnavailable
					}
					unsaved := frontier.Span{Log: frontier.Log{Origin: "norvale"}, Range: frontier.Range{To: 1}}
					return Listing{Store: store, Partitions: parts, Spans: append(imported(0, 9), unsaved)}, nil
				},
			}
			listings, err := taker.listAtMajorities(t.Context(), []Listing{{Store: "a", Partitions: record.AllPartitions(), Spans: imported(0, 4)}})
			var spans []frontier.Span
			for _, l := range listings {
				spans = append(spans, l.Spans...)
			}
			if len(down) == 2 {
				if !errors.Is(err, rpc.ErrUnavailable) {
					t.Errorf("with no majority: %v, %v", spans, err)
				}
			} else if want := append(imported(0, 4), imported(4, 9)...); err != nil || !slices.Equal(spans, want) {
				t.Errorf("with %v down: got %v, %v; want %v", down, spans, err, want)
			}
		})
	}
}
