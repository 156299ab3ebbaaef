package fetch

import (
	"slices"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/rpc"
)

// A Way is the next hop toward a partition of an origin.
type Way struct{ Network, Gateway, Store string }

// Endpoint returns the store at the end of a hop.
func (c *Client) Endpoint(w Way) rpc.Endpoint {
	return c.Routes.Endpoint(w.Gateway, w.Network, w.Store)
}

// WayTo returns the link to an origin or else, in turn, to each network that a request has not come through.
func (c *Client) WayTo(key summarysync.Key, via []string, turn int) (_ Way, ok bool) {
	state := c.Board.State()
	linked := slices.DeleteFunc(slices.Clone(state.Partners()), func(network string) bool {
		return slices.Contains(via, network) || len(c.Routes.Gateways(network)) == 0 || state.Map(network) == nil
	})
	if slices.Contains(linked, key.Origin) {
		linked = []string{key.Origin}
	} else if len(linked) == 0 {
		return Way{}, false
	}
	network, turn := linked[turn%len(linked)], turn/len(linked)
	gateways, replicas := c.Routes.Gateways(network), state.Map(network).Replicas(key.Partition)
	if len(gateways) == 0 || len(replicas) == 0 {
		return Way{}, false
	}
	return Way{network, gateways[(turn+int(key.Partition))%len(gateways)], replicas[turn%len(replicas)]}, true
}
