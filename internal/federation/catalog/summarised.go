package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/rpc"
)

// callSummarised asks a neighbour which summaries stand there. Earlier releases do not have it.
const callSummarised rpc.Method[struct{}, summarised] = "store/summarised"

type summarised struct {
	Keys []summarysync.Key
	At   watermark.Point // what took the place of any other summary was held before this
}

func (c *Catalog) serveSummarised(ctx context.Context, _ struct{}) (summarised, error) {
	caller := rpc.Caller(ctx).Network
	if err := c.mayAsk(caller, Request{Subject: SharedOf(c.Identity.Network)}); err != nil {
		return summarised{}, err
	}
	keys, err := c.Summarised(ctx)
	if err != nil {
		return summarised{}, err
	}
	now, err := c.Taker.Keeper.Now(ctx)
	keys = slices.DeleteFunc(keys, func(key summarysync.Key) bool {
		return key.Origin == caller || c.Board.State().Withholds(key.Origin, caller)
	})
	return summarised{keys, watermark.Point{Era: now.Era, MS: now.Latest}}, err
}

// summariesAwaited has the summaries that stood at a neighbour each time that it has answered.
type summariesAwaited struct {
	summarised
	asked time.Time
	ended bool
}

// outlasts reports whether a neighbour signed an inventory after the end of each summary that stood there when it was first asked.
func (c *Catalog) outlasts(ctx context.Context, v *inventory.Inventory, w *summariesAwaited) bool {
	neighbour := v.Subject.Network
	if !w.ended && time.Since(w.asked) >= pollGap {
		var reply summarised
		err := c.inTurn(neighbour, func(store rpc.Endpoint) (err error) {
			reply, err = callSummarised.Call(ctx, store, struct{}{})
			return err
		})
		if w.asked = time.Now(); err != nil && !errors.Is(err, rpc.ErrVersion) {
			c.Log.Debug("ask which summaries stand", "network", neighbour, "error", err)
			return false
		}
		if w.Keys != nil {
			reply.Keys = slices.DeleteFunc(reply.Keys, func(key summarysync.Key) bool { return !slices.Contains(w.Keys, key) })
		}
		w.summarised, w.ended = reply, len(reply.Keys) == 0
	}
	return w.ended && c.Later(neighbour, v.Head.Point(), w.At)
}
