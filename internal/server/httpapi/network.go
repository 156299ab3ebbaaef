package httpapi

import (
	"context"
	"net/http"
	"runtime"
	"runtime/metrics"
	"slices"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
)

func (s *Server) routeNetwork() {
	route(s, "GET /v1/stores", Members.Reading(OwnView), "List the stores' URLs", s.stores)
	route(s, "GET /v1/partitions", Members.Reading(OwnView), "List the stores of each partition", s.partitions)
	route(s, "GET /v1/node", Operators.Reading(OwnView), "Read this store's own figures", s.node)
	route(s, "GET /v1/node/replicas", Operators.Reading(OwnView), "Read the counts and digests of this store's own partitions",
		func(ctx context.Context, _ *struct{}) (answer.Replicas, error) { return s.reader.Replicas(ctx) })
	route(s, "GET /v1/alarms", Readers.Reading(OwnView), "List the alarms of every node, with or without a majority", s.alarms)
	route(s, "GET /v1/upgrade", Operators.Reading(OwnView), "List the release and the cluster versions of every node", s.upgradeStatus)
	route(s, "GET /v1/documents", Operators.Reading(Relays), "List the signed governance documents", publisher{s.Config}.documents)
	route(s, "POST /v1/documents", Operators.Changing(Relays), "Publish signed governance documents", publisher{s.Config}.publish)
	route(s, "POST /v1/pauses", Operators, "Stop all exchange with a partner, until the root key resumes it", s.pause)
	route(s, "POST /v1/loss/accept", Operators.Changing(EndsLoss), "Go on without the data that the network has lost", s.acceptLoss)
	route(s, "GET /v1/arrivals", Readers, "List what came from other networks, and when", s.arrivals)
	route(s, "GET /v1/crossings", Readers.Reading(OwnView), "Read the evidence that relates eras",
		func(context.Context, *struct{}) (timeline.Evidence, error) { return s.Keeper.Evidence(), nil })
	route(s, "GET /healthz", Anyone.Reading(OwnView), "Succeed while the process runs",
		func(context.Context, *struct{}) (Health, error) { return Health{true}, nil })
	route(s, "GET /readyz", Anyone.Reading(OwnView), "Succeed while this store has caught up, reaches a majority, and is not rebuilding its picture beside a store that has one", s.ready)
}

// Health is the answer of a store that is well.
type Health struct {
	OK bool `json:"ok"`
}

func (s *Server) ready(ctx context.Context, _ *struct{}) (Health, error) {
	if s.Board.Drained() {
		return Health{}, errDrained
	}
	if !s.Store.Ready() {
		return Health{}, problem(http.StatusServiceUnavailable, "this store is catching up")
	}
	if !s.Store.Majorities.Any() {
		return Health{}, problem(http.StatusServiceUnavailable, "none of this store's partitions has a majority")
	}
	if err := s.Store.Starting(ctx); err != nil {
		return Health{}, problem(http.StatusServiceUnavailable, "%v", err)
	}
	// Telling the time takes a majority. So to a client's probe, a store that is cut
	// off from its peers is as silent as a paused one, and is passed over as soon.
	_, err := s.Keeper.Now(ctx)
	return Health{true}, err
}

func (s *Server) stores(context.Context, *struct{}) (apitypes.Stores, error) {
	out := apitypes.Stores{Network: s.Identity.Network, URLs: []string{}}
	state := s.Board.State()
	if m := state.Map(out.Network); m != nil {
		for _, node := range m.Stores {
			out.URLs = append(out.URLs, node.URL)
		}
	}
	for _, key := range state.Keys() {
		if m := state.LastMapWith(key.Node); m != nil && !key.Retired && key.Role == trust.RoleStore {
			if node, _ := m.Node(key.Node); !slices.Contains(out.URLs, node.URL) && !slices.Contains(out.Left, node.URL) {
				out.Left = append(out.Left, node.URL)
			}
		}
	}
	return out, nil
}

func (s *Server) alarms(ctx context.Context, _ *struct{}) (apitypes.Alarms, error) {
	nodes := map[string]string{}
	for _, m := range s.Board.State().MapsInUse() {
		for _, node := range slices.Concat(m.Stores, m.Gateways) {
			nodes[node.Name] = node.Address
		}
	}
	return apitypes.Alarms{Alarms: alarm.Gather(ctx, s.Store.Transport, nodes)}, nil
}

// A Node is one store's account of itself.
type Node struct {
	Node          string           `json:"node"`
	Network       string           `json:"network"`
	Version       string           `json:"version" doc:"The release that it runs."`
	Ready         bool             `json:"ready"`
	PolicyVersion string           `json:"policy_version"`
	Store         store.Stats      `json:"store"`
	Time          timekeeper.Stats `json:"time"`
	Memory        Memory           `json:"memory"`
}

// Memory is what a store's process uses.
type Memory struct {
	LiveBytes  uint64 `json:"live_bytes" doc:"The heap that was reachable at the last collection."`
	HeldBytes  uint64 `json:"held_bytes" doc:"All that the Go runtime holds of the system's."`
	Goroutines int    `json:"goroutines"`
}

func (s *Server) node(context.Context, *struct{}) (Node, error) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	return Node{
		Node: s.Identity.Node, Network: s.Identity.Network, Version: version.String(), Ready: s.Store.Ready(), PolicyVersion: s.Store.Policy().Version,
		Store: s.Store.Stats(), Time: s.Keeper.Stats(),
		Memory: Memory{samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64(), runtime.NumGoroutine()},
	}, nil
}
