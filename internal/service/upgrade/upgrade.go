// Package upgrade finds out which cluster versions a network's nodes serve, and so whether the network can raise its own.
package upgrade

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// callVersions is answered whatever the two nodes' versions are, so it must never change.
const callVersions rpc.Method[struct{}, versions] = "versions"

// Path is that of the call which Register serves.
const Path = rpc.Version + string(callVersions)

type versions struct {
	Release                 string
	Oldest, Newest, InForce int
	Preparing               bool
}

// Register lets other nodes ask this one. preparing reports whether a raise would make it judge its picture first.
func Register(home *http.ServeMux, state func() *metadata.State, preparing func() bool) {
	callVersions.Handle(home, func(context.Context, struct{}) (versions, error) {
		return versions{version.String(), version.Oldest, version.Newest, state().ClusterVersion(), preparing()}, nil
	})
}

// Status asks every node of the maps that are in use or waiting.
func Status(ctx context.Context, transport http.RoundTripper, state *metadata.State) apitypes.Upgrade {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	status, asked := apitypes.Upgrade{ClusterVersion: state.ClusterVersion()}, map[string]bool{}
	ask := func(role string, nodes []placement.Node) {
		for _, node := range nodes {
			if asked[node.Name] {
				continue
			}
			asked[node.Name] = true
			asking.Go(func() {
				v, err := callVersions.Call(ctx, rpc.At(transport, node.Name, node.Address), struct{}{})
				n := apitypes.NodeVersions{Name: node.Name, Role: role, Release: v.Release, Oldest: v.Oldest, Newest: v.Newest, InForce: v.InForce, Preparing: v.Preparing}
				if err != nil {
					n.Error = err.Error()
				}
				mu.Lock()
				defer mu.Unlock()
				status.Nodes = append(status.Nodes, n)
			})
		}
	}
	for _, m := range slices.Concat(state.MapsInUse(), state.MapsAhead()) {
		ask(trust.RoleStore, m.Stores)
		ask(trust.RoleGateway, m.Gateways)
	}
	asking.Wait()
	slices.SortFunc(status.Nodes, func(a, b apitypes.NodeVersions) int {
		return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(a.Name, b.Name))
	})
	return status
}
