package catalog

import (
	"bytes"
	"cmp"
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
	word  []byte
	goals map[goalKey]*goal
}

// A goalKey names the network whose holdings are a goal, and the one origin for whose copies they are, if that is so.
type goalKey struct{ holder, origin string }

// A goal is what another network held at some time since the statement was owed.
type goal struct {
	summaries summariesAwaited
	// The first inventory may be one that has long been held, so the goal is a later one.
	first, fixed *inventory.Inventory
}

func (a *catchUp) goal(key goalKey) *goal {
	if a.goals[key] == nil {
		a.goals[key] = new(goal)
	}
	return a.goals[key]
}

// RunCatchUp states that home has caught up, whenever that is owed and true, until the store stops.
func (c *Catalog) RunCatchUp() {
	var a catchUp
	for {
		changed, wait := c.Board.Changed(), time.Hour
		if word := metadata.AdmissionsOf(c.Board.State()).OwedCatchUp(); word != nil {
			if wait = time.Second; !bytes.Equal(word, a.word) {
				a = catchUp{word, map[goalKey]*goal{}}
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
	ctx, cancel := context.WithTimeout(c.ctx, 2*peers.CallTimeout)
	defer cancel()
	var owed []frontier.Span
	known := true
	for _, neighbour := range neighbours {
		spans, whole := c.goalOf(ctx, a.goal(goalKey{holder: neighbour}), neighbour)
		owed, known = append(owed, spans...), known && whole
	}
	if !known {
		return nil
	}
	own, _, err := c.Taker.Take(ctx, inventory.Shared)
	if err != nil {
		return err
	}
	held := inventory.Held{}
	held.Add(own.Spans...)
	behind, mixed := lacking(state, held, owed)
	for _, origin := range mixed {
		behind = !c.holdsCopies(ctx, a, state, held, origin) || behind
	}
	if behind {
		return nil
	}
	return c.Board.Publish(ctx, metadata.NewCatchUp(c.Identity, a.word))
}

// lacking reports whether home lacks some spans that it could fetch, and returns the origins of those that it can get only as copies.
// A kind that is withheld or declined has a mark of its own.
func lacking(state *metadata.State, held inventory.Held, owed []frontier.Span) (given bool, mixed []string) {
	rules, home := state.Sharing(), state.Home()
	for _, span := range held.Lacks(owed) {
		origin := span.Log.Origin
		if !slices.Contains(state.Others(), origin) || state.Withholds(origin, home) || rules.Declines(home, span.Log) {
			continue
		}
		if access := rules.Access(span.Log, home); access == sharing.Given {
			given = true
		} else if access == sharing.Mixed && !slices.Contains(mixed, origin) {
			mixed = append(mixed, origin)
		}
	}
	return given, mixed
}

// holdsCopies reports whether home holds the copies of an origin's mixed logs. Only the origin makes them, once it has heard of home.
// So only its own inventory can show that, or that of a member which has stated its legacy.
func (c *Catalog) holdsCopies(ctx context.Context, a *catchUp, state *metadata.State, held inventory.Held, origin string) bool {
	rules := state.Sharing()
	lacks := func(spans []frontier.Span) (given, mixed bool) {
		given, origins := lacking(state, held, slices.DeleteFunc(spans, func(span frontier.Span) bool { return span.Log.Origin != origin }))
		return given, len(origins) > 0
	}
	g := a.goal(goalKey{origin, origin})
	if g.fixed == nil {
		c.Refresh(SharedOf(origin))
		g.fixed = c.Known(SharedOf(origin))
	}
	// One that may pass names the present rules, so it is later than the logs that they make mixed. It lists those until they have copies.
	spans, whole := g.fixed.Records()
	if given, mixed := lacks(spans); g.fixed.Head.Signature == nil || !whole || mixed || !g.fixed.MayPass(rules, state.Home()) {
		g.fixed = nil
	} else if !given {
		return true
	}
	return state.HasLeft(origin) && slices.ContainsFunc(state.Partners(), func(holder string) bool {
		if !rules.Relayable(origin, holder) {
			return false
		}
		g := a.goal(goalKey{holder, origin})
		g.summaries.ended = true // a leaver has none
		spans, whole := c.goalOf(ctx, g, holder)
		given, _ := lacks(spans)
		return whole && !given
	})
}

// goalOf returns what a network held at some time since a goal was set, if that is known yet.
// What a neighbour shows by a summary is in no inventory, so its goal is from after those summaries have ended.
func (c *Catalog) goalOf(ctx context.Context, g *goal, holder string) (_ []frontier.Span, known bool) {
	if g.fixed == nil {
		c.Refresh(SharedOf(holder))
		v := c.Known(SharedOf(holder))
		if _, whole := v.Records(); v.Head.Signature == nil || !whole {
			return nil, false
		}
		g.first = cmp.Or(g.first, v)
		if !c.outlasts(ctx, v, &g.summaries) || g.first == v {
			return nil, false
		}
		g.fixed = v
	}
	return g.fixed.Records()
}
