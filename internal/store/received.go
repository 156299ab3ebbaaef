package store

import (
	"context"
	"fmt"
	"math/rand/v2"

	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
)

// callReceived asks a partner for its import point of the caller's network, over all partitions.
const callReceived rpc.Method[struct{}, point] = "store/received"

// Received asks a partner how far it has come with home's shareable records. The function
// returned reports whether it holds all that were saved before a point of home's timeline.
func (s *Store) Received(ctx context.Context, partner string) (holds func(watermark.Point) bool, _ error) {
	gateways := s.Routes.Gateways(partner)
	if len(gateways) == 0 {
		return nil, fmt.Errorf("%w: no link", rpc.ErrUnavailable)
	}
	reached, err := callReceived.Call(ctx, s.Routes.Endpoint(gateways[rand.N(len(gateways))], partner, ""), struct{}{})
	return func(at point) bool { return s.standing.Line(s.home).Covers(reached, at) }, err
}

// serveReceived gives no point unless every partition answers.
func (s *Store) serveReceived(ctx context.Context, _ struct{}) (point, error) {
	caller := rpc.Caller(ctx).Network
	if err := s.linkOpen(caller); err != nil {
		return point{}, err
	}
	if _, imports, err := readyQuery.Sweep(ctx, s, struct{}{}); err == nil && imports[caller].AsOf != nil {
		return pointOf(imports[caller])
	}
	return point{}, nil
}
