package timekeeper

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
)

// Two networks that have no link cross through others. A relay only passes on the challenge and the signed
// reading that names it. So it can delay a crossing, which widens the bound, and its own clock counts for nothing.

const relayCall rpc.Method[relayedChallenge, signedReading] = "time/cross-relayed"

type relayedChallenge struct {
	Of        string   // the network whose reading is wanted
	Asked     []string // those that it has come through, or that are being asked beside this one
	Challenge challenge
}

// searchGap is the least time between one relay's searches for a network, so that one which is cut off costs the others little.
const searchGap = 5 * time.Second

var errNoWay = fmt.Errorf("%w: no link leads to that network", rpc.ErrUnavailable)

// waysTo returns a member itself if there is a link to it. Otherwise it returns those to which there is one, less some.
func (k *Keeper) waysTo(member string, but []string) []string {
	state, home := k.c.Board.State(), k.c.Identity.Network
	if len(k.c.Routes.Gateways(member)) > 0 {
		return []string{member}
	} else if state.Withholds(home, member) || state.Withholds(member, home) || !slices.Contains(state.Partners(), member) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(state.Partners()), func(relay string) bool {
		return slices.Contains(but, relay) || len(k.c.Routes.Gateways(relay)) == 0 || state.ProtocolWith(relay) < metadata.Protocol3
	})
}

// ask sends a challenge by several ways at once, and returns the first true answer and its way.
func (k *Keeper) ask(ctx context.Context, req relayedChallenge, ways []string, turn int) (_ signedReading, way string, err error) {
	type answer struct {
		signed signedReading
		way    string
		err    error
	}
	req.Asked = slices.Concat(req.Asked, []string{k.c.Identity.Network}, ways)
	answers := make(chan answer, len(ways))
	for _, way := range ways {
		go func() {
			// One that has lost runs to its end, since a call that is broken off costs a new connection at each hop.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), crossTimeout)
			defer cancel()
			signed, err := k.askBy(ctx, req, way, turn)
			answers <- answer{signed, way, err}
		}()
	}
	err = errNoWay
	for range ways {
		select {
		case a := <-answers:
			if err = a.err; err == nil {
				return a.signed, a.way, nil
			}
		case <-ctx.Done():
			return signedReading{}, "", ctx.Err()
		}
	}
	return signedReading{}, "", err
}

func (k *Keeper) askBy(ctx context.Context, req relayedChallenge, way string, turn int) (signed signedReading, err error) {
	gateways := k.c.Routes.Gateways(way)
	if len(gateways) == 0 {
		return signed, errNoWay
	}
	if to := k.c.Routes.Endpoint(gateways[turn%len(gateways)], way, ""); way == req.Of {
		signed, err = crossCall.Call(ctx, to, req.Challenge)
	} else {
		signed, err = relayCall.Call(ctx, to, req)
	}
	if err != nil {
		return signed, err
	}
	r, err := signed.open(k.c.Board.State(), req.Of)
	if err == nil && (r.Challenge.Nonce != req.Challenge.Nonce || !bytes.Equal(r.Challenge.Exhibit, req.Challenge.Exhibit)) {
		err = errors.New("reading answers another challenge")
	}
	return signed, err
}

// A relay passes on other networks' challenges.
type relay struct {
	*Keeper
	mu       sync.Mutex
	found    map[string]string // the way that last led to each network
	searched map[string]time.Time
	turn     int
}

func newRelay(k *Keeper) *relay {
	return &relay{Keeper: k, found: map[string]string{}, searched: map[string]time.Time{}}
}

func (r *relay) serve(ctx context.Context, req relayedChallenge) (signedReading, error) {
	state, caller := r.c.Board.State(), rpc.Caller(ctx).Network
	if !slices.Contains(state.Partners(), req.Of) || len(req.Asked) > 2*len(state.Others())+2 || state.Withholds(req.Of, caller) {
		return signedReading{}, fmt.Errorf("%w: the time of %.70q is not passed on to %s", rpc.ErrRefused, req.Of, caller)
	}
	ways, turn := r.choose(req.Of, r.waysTo(req.Of, append(slices.Clip(req.Asked), caller)))
	if len(ways) == 0 {
		return signedReading{}, errNoWay
	}
	signed, way, err := r.ask(ctx, req, ways, turn)
	if ctx.Err() == nil { // or another relay was faster
		r.mu.Lock()
		r.found[req.Of] = way
		r.mu.Unlock()
	}
	return signed, err
}

// choose returns the way that is known to lead to a network, or else all of them if it is time to search.
func (r *relay) choose(network string, ways []string) (_ []string, turn int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turn++
	switch {
	case len(ways) == 0 || ways[0] == network:
	case slices.Contains(ways, r.found[network]):
		ways = []string{r.found[network]}
	case time.Since(r.searched[network]) < searchGap:
		ways = nil
	default:
		r.searched[network] = time.Now()
	}
	return ways, r.turn
}
