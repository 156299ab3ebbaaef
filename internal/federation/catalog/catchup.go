package catalog

import (
	"bytes"
	"context"
	"slices"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/host"
)

// An admitted member's facts are partial until it holds all that its neighbours did. No import point can show that,
// since a member that is cut off, or has been dropped, signs none.
type catchUp struct {
	word []byte
	// A neighbour's first inventory may be one that it has long held, so the goal is its next.
	first, goals map[string]*inventory.Inventory
}

// RunCatchUp states that home has caught up, whenever that is owed and true, until the store stops.
func (c *Catalog) RunCatchUp() {
	var a catchUp
	for {
		changed, wait := c.Board.Changed(), time.Hour
		if word := metadata.AdmissionsOf(c.Board.State()).OwedCatchUp(); word != nil {
			if wait = time.Second; !bytes.Equal(word, a.word) {
				a = catchUp{word, map[string]*inventory.Inventory{}, map[string]*inventory.Inventory{}}
			}
			if err := c.tryCatchUp(&a); err != nil {
				c.Log.Debug("catch up after the admission", "error", err)
			}
			changed = nil
		}
		if !host.Pause(c.ctx, wait, changed) {
			return
		}
	}
}

func (c *Catalog) tryCatchUp(a *catchUp) error {
	state := c.Board.State()
	neighbours := slices.DeleteFunc(slices.Clone(state.Partners()), func(partner string) bool {
		behind, _ := metadata.AdmissionsOf(state).Behind(partner)
		return behind || len(c.Routes.Gateways(partner)) == 0
	})
	if len(neighbours) == 0 || c.Envoy(neighbours[0]) != c.Identity.Node {
		return nil
	}
	var owed []frontier.Span
	known := true
	for _, neighbour := range neighbours {
		spans, whole := c.goalOf(a, neighbour)
		owed, known = append(owed, spans...), known && whole
	}
	if !known {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, 2*peers.CallTimeout)
	defer cancel()
	own, _, err := c.Taker.Take(ctx, inventory.Shared)
	if err != nil {
		return err
	}
	held := inventory.Held{}
	held.Add(own.Spans...)
	// What a sharing rule keeps back has a mark of its own, and its copies are among the rest.
	if slices.ContainsFunc(held.Lacks(owed), func(span frontier.Span) bool {
		return slices.Contains(state.Others(), span.Log.Origin) && !state.Withholds(span.Log.Origin, state.Home()) &&
			state.Sharing().Access(span.Log, state.Home()) == sharing.Given && !state.Sharing().Declines(state.Home(), span.Log)
	}) {
		return nil
	}
	return c.Board.Publish(ctx, metadata.NewCatchUp(c.Identity, a.word))
}

// goalOf returns what a neighbour held at some time since that was owed, if that is known yet.
func (c *Catalog) goalOf(a *catchUp, neighbour string) (_ []frontier.Span, known bool) {
	if a.goals[neighbour] == nil {
		c.Refresh(SharedOf(neighbour))
		v := c.Known(SharedOf(neighbour))
		if _, whole := v.Records(); v.Head.Signature == nil || !whole {
			return nil, false
		} else if first := a.first[neighbour]; first == nil || first == v {
			a.first[neighbour] = v
			return nil, false
		}
		a.goals[neighbour] = v
	}
	return a.goals[neighbour].Records()
}
