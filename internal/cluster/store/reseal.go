package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// callSeal asks for the origin's seal on each of some spans. Live reports cross
// in tiny blocks, each with its own seal; with one seal over all of them, the
// receiver can keep one well-packed block without fetching anything again.
const callSeal rpc.Method[sealRequest, []*block.Seal] = "store/seal"

type sealRequest struct {
	Spans []frontier.Span // of one origin
	Hops  int             // how many more networks may pass the request on
}

const (
	mostSeals = 64
	mostHops  = 3
)

func (s *Store) serveSeal(ctx context.Context, req sealRequest) ([]*block.Seal, error) {
	if err := checkExportable(req.Spans); err != nil || len(req.Spans) == 0 || len(req.Spans) > mostSeals {
		return nil, errors.Join(err, fmt.Errorf("%w: 1 to %d spans", rpc.ErrRefused, mostSeals))
	}
	if !s.isHome(req.Spans[0].Log) {
		req.Hops = min(req.Hops, mostHops) - 1
		return s.askSeals(ctx, req, rpc.Caller(ctx).Network), nil
	}
	seals := make([]*block.Seal, len(req.Spans))
	for i, span := range req.Spans {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		done := s.busy()
		seals[i], _ = s.ledger.Seal(span) // a span that is not held here gets no seal
		done()
	}
	return seals, nil
}

// askSeals asks the origin, or failing a link to it the other networks but one.
// The answer has an entry for each span, nil where there is no seal to be had.
func (s *Store) askSeals(ctx context.Context, req sealRequest, except string) []*block.Seal {
	state, origin := s.Board.State(), req.Spans[0].Log.Origin
	networks := []string{origin}
	if len(s.Routes.Gateways(origin)) == 0 && req.Hops > 0 {
		networks = state.Partners()
	}
	seals := make([]*block.Seal, len(req.Spans))
	for _, network := range networks {
		gateways, theirs := s.Routes.Gateways(network), state.Map(network)
		if network == except || len(gateways) == 0 || theirs == nil {
			continue
		}
		turn := int(s.activity.sealCalls.Add(1))
		groups := map[string][]int{}
		for i, span := range req.Spans {
			if replicas := theirs.Replicas(span.Log.Partition); seals[i] == nil && len(replicas) > 0 {
				store := slices.Sorted(slices.Values(replicas))[turn%len(replicas)]
				groups[store] = append(groups[store], i)
			}
		}
		for store, indexes := range groups {
			some := sealRequest{Hops: req.Hops}
			for _, i := range indexes {
				some.Spans = append(some.Spans, req.Spans[i])
			}
			got, err := callSeal.Call(ctx, s.Routes.Endpoint(gateways[turn%len(gateways)], network, store), some)
			if err != nil || len(got) != len(indexes) {
				continue
			}
			for n, i := range indexes {
				if got[n].Verify(req.Spans[i], state) == nil && !s.byStolenKey(req.Spans[i], got[n]) {
					seals[i] = got[n]
				}
			}
		}
	}
	return seals
}

// runJoinImports joins the small blocks of other networks' logs.
func (s *Store) runJoinImports() {
	for wait := 5 * time.Second; host.Pause(s.ctx, wait, nil); {
		if s.activity.merging() {
			continue
		}
		byOrigin := map[string][]frontier.Span{}
		for _, span := range s.ledger.Joins(noJoins, logstore.Thrift{Growth: 2, Pieces: threshold.ImportedPieces}) {
			if !s.forked(span.Log) && !s.summarised(span.Log) {
				byOrigin[span.Log.Origin] = append(byOrigin[span.Log.Origin], span)
			}
		}
		stuck := false
		for _, spans := range byOrigin {
			for some := range slices.Chunk(spans, mostSeals) {
				if s.ctx.Err() == nil && !s.joinImports(some) {
					stuck = true
				}
			}
		}
		// Asking in vain must not cost an idle link much.
		if stuck {
			wait = min(2*wait, 10*time.Minute)
		} else {
			wait = 5 * time.Second
		}
	}
}

func (s *Store) joinImports(spans []frontier.Span) (all bool) {
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	all = true
	for i, seal := range s.askSeals(ctx, sealRequest{spans, mostHops}, "") {
		if seal == nil {
			all = false
			continue
		}
		done := s.busy()
		err := s.ledger.Join(spans[i], seal)
		done()
		if errors.Is(err, logstore.ErrForked) {
			s.reportFork(block.Head{Span: spans[i], Seal: seal})
		}
		all = all && err == nil
	}
	return all
}
