package fetch

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
)

// CallSeal asks for the origin's seal on each of some spans. Live reports cross
// in tiny blocks, each with its own seal; with one seal over all of them, the
// receiver can keep one well-packed block without fetching anything again.
const CallSeal rpc.Method[SealRequest, []*block.Seal] = "store/seal"

// A SealRequest is what CallSeal asks for.
type SealRequest struct {
	Spans []frontier.Span // of one origin
	Hops  int             // how many more networks may pass the request on
}

// These bound a SealRequest.
const (
	MostSeals = 64
	MostHops  = 3
)

// Seals asks the origin, or failing a link to it the other networks but the one for which it asks.
// The answer has an entry for each span, nil where there is no seal to be had.
func (c *Client) Seals(ctx context.Context, req SealRequest, except string) []*block.Seal {
	state, origin := c.Board.State(), req.Spans[0].Log.Origin
	networks := []string{origin}
	if len(c.Routes.Gateways(origin)) == 0 && req.Hops > 0 {
		networks = state.Partners()
	}
	seals := make([]*block.Seal, len(req.Spans))
	for _, network := range networks {
		gateways, theirs := c.Routes.Gateways(network), state.Map(network)
		if network == except || len(gateways) == 0 || theirs == nil {
			continue
		}
		turn := int(c.sealCalls.Add(1))
		groups := map[string][]int{}
		for i, span := range req.Spans {
			// A seal would confirm a guess at the records, and the request shows a relay how many there are.
			if rules := state.Sharing(); rules.Access(span.Log, network, cmp.Or(except, network)) != sharing.Given {
				continue
			}
			if replicas := theirs.Replicas(span.Log.Partition); seals[i] == nil && len(replicas) > 0 {
				store := slices.Sorted(slices.Values(replicas))[turn%len(replicas)]
				groups[store] = append(groups[store], i)
			}
		}
		for store, indexes := range groups {
			some := SealRequest{Hops: req.Hops}
			for _, i := range indexes {
				some.Spans = append(some.Spans, req.Spans[i])
			}
			got, err := CallSeal.Call(ctx, c.Routes.Endpoint(gateways[turn%len(gateways)], network, store), some)
			if err != nil || len(got) != len(indexes) {
				continue
			}
			for n, i := range indexes {
				if got[n].Verify(req.Spans[i], state) == nil && !c.Board.State().IsStolen(req.Spans[i].Log.Origin, got[n].Key) {
					seals[i] = got[n]
				}
			}
		}
	}
	return seals
}
