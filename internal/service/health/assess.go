package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
)

// Findings is what one store knows after a poll.
type Findings struct {
	Network, Store string
	Maps           []*placement.Map   // those in use; the last is in force
	Waiting        *placement.Map     // one of the root's that has yet to begin, or nil
	Lost           []record.Partition // those of the open losses
	Reports        condition.Reports
	GatewayAlarms  []alarm.Alarm
	Partners       map[string]answer.Partner // as this store sees them
	Refusal        error                     // why this store takes no write in any partition, or nil
	RepairAfter    time.Duration
}

func (f Findings) inForce() *placement.Map { return f.Maps[len(f.Maps)-1] }

// Assess returns the report that follows from some findings.
func Assess(f Findings) apitypes.NetworkHealth {
	m := f.inForce()
	h := apitypes.NetworkHealth{
		Network: f.Network, Store: f.Store, Status: apitypes.HealthOK,
		Map:   apitypes.MapHealth{Version: m.Version, Repair: m.ID.Repair(), Settled: len(f.Maps) == 1},
		Nodes: append(f.stores(), f.gateways()...), Partitions: f.partitions(), Backlogs: []apitypes.BacklogHealth{},
	}
	for _, partner := range slices.Sorted(maps.Keys(f.Partners)) {
		h.Backlogs = append(h.Backlogs, f.backlog(partner))
	}
	h.Steps = f.steps(&h)
	if h.Partitions.Unavailable > 0 || f.Refusal != nil {
		h.Status = apitypes.HealthUnavailable
	} else if len(h.Steps) > 0 && h.Steps[0].Severity == alarm.Page {
		h.Status = apitypes.HealthDegraded
	}
	return h
}

// stores lists those of the map in force, and then those that are being drained.
func (f Findings) stores() (nodes []apitypes.NodeHealth) {
	listed := map[string]bool{}
	for _, m := range slices.Backward(f.Maps) {
		dead := f.Reports.Dead(m)
		for _, store := range m.Stores {
			if listed[store.Name] {
				continue
			}
			listed[store.Name] = true
			n := apitypes.NodeHealth{
				Name: store.Name, Role: trust.RoleStore, Zone: store.Zone,
				DownSeconds: int64(dead[store.Name].Seconds()), Replicas: len(m.Held(store.Name)),
			}
			switch r := f.Reports[store.Name]; {
			case r != nil:
				n.State, n.Behind = stateOf(r), len(r.Unready)
			case n.Replicas == 0:
				n.State = apitypes.NodeReplaced
			case n.DownSeconds == 0 && f.neighbourAnswers(m, store.Name):
				n.State = apitypes.NodeUnreached
			default:
				n.State = apitypes.NodeDown
			}
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func stateOf(r *condition.Report) string {
	switch {
	case slices.Contains(slices.Collect(maps.Values(r.Unready)), replica.Moved):
		return apitypes.NodeMoved
	case r.Failing:
		return apitypes.NodeDiskFailing
	case len(r.Unready) > 0:
		return apitypes.NodeCatchingUp
	}
	return apitypes.NodeUp
}

func (f Findings) neighbourAnswers(m *placement.Map, store string) bool {
	return slices.ContainsFunc(m.Held(store), func(p record.Partition) bool {
		return slices.ContainsFunc(m.Replicas(p), func(name string) bool { return f.Reports[name] != nil })
	})
}

func (f Findings) gateways() (nodes []apitypes.NodeHealth) {
	for _, gateway := range f.inForce().Gateways {
		n := apitypes.NodeHealth{Name: gateway.Name, Role: trust.RoleGateway, Zone: gateway.Zone, State: apitypes.NodeUp}
		if slices.ContainsFunc(f.GatewayAlarms, func(a alarm.Alarm) bool { return a.Node == n.Name && a.Kind == alarm.NodeSilent.Name }) {
			n.State = apitypes.NodeDown
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// works reports whether a partition takes writes: a majority of its replicas count, and one of them is ready.
func (f Findings) works(p record.Partition) bool {
	m, counted, ready := f.inForce(), 0, false
	for _, store := range m.Replicas(p) {
		if r := f.Reports[store]; r != nil && !r.Failing && r.Unready[p].Counts() {
			counted, ready = counted+1, ready || r.Unready[p] == replica.Ready
		}
	}
	return ready && counted >= m.Majority(p)
}

func (f Findings) partitions() apitypes.PartitionsHealth {
	out, place := apitypes.PartitionsHealth{Groups: []apitypes.PartitionGroup{}, Records: f.records()}, map[string]int{}
	for i, replicas := range f.inForce().Partitions {
		p := record.Partition(i)
		missing := slices.DeleteFunc(slices.Sorted(slices.Values(replicas)), func(store string) bool { return f.Reports.Serves(store, p) })
		group := apitypes.PartitionGroup{Unavailable: !f.works(p) || slices.Contains(f.Lost, p), Copies: len(replicas) - len(missing), Missing: missing}
		switch {
		case group.Unavailable:
			out.Unavailable++
		case len(missing) > 0:
			out.AtRisk++
		default:
			out.Whole++
			continue
		}
		key := fmt.Sprint(group)
		if _, ok := place[key]; !ok {
			place[key], out.Groups = len(out.Groups), append(out.Groups, group)
		}
		out.Groups[place[key]].Partitions = append(out.Groups[place[key]].Partitions, i)
	}
	worstFirst := func(g apitypes.PartitionGroup) int {
		if g.Unavailable {
			return -1
		}
		return g.Copies
	}
	slices.SortStableFunc(out.Groups, func(a, b apitypes.PartitionGroup) int { return worstFirst(a) - worstFirst(b) })
	return out
}

func (f Findings) records() []uint64 {
	most := make([]uint64, record.Partitions)
	for _, r := range f.Reports {
		for p, records := range r.Records {
			most[p] = max(most[p], uint64(records))
		}
	}
	return most
}

// stopped counts the partitions that take no writes.
func (f Findings) stopped() (n int) {
	for p := range record.Partitions {
		if !f.works(record.Partition(p)) {
			n++
		}
	}
	return n
}

// What a backlog waits for.
const (
	waitsForNothing  = "nothing"
	waitsForTransfer = "transfer"
	waitsForRelay    = "relay"
	waitsForLink     = "link"
	waitsForPause    = "pause"
	waitsForMajority = "majority"
	waitsForStall    = "stall"
)

func (f Findings) backlog(partner string) apitypes.BacklogHealth {
	b, stall := apitypes.BacklogHealth{Network: partner}, ""
	linked := false
	for _, store := range slices.Sorted(maps.Keys(f.Reports)) {
		own := f.Reports[store].Backlogs[partner]
		if b.Records, b.Urgent, linked = b.Records+own.Records, b.Urgent+own.Urgent, linked || own.Linked; stall == "" {
			stall = own.Stall
		}
	}
	switch p, stopped := f.Partners[partner], f.stopped(); {
	case p.Link == route.Paused:
		b.WaitsFor, b.Detail = waitsForPause, "An operator has paused the link."
	case !linked && p.Relayed:
		b.WaitsFor, b.Detail = waitsForRelay, "There is no direct link, and another network relays its reports."
	case !linked:
		if b.WaitsFor, b.Detail = waitsForLink, "No gateway has a link, so it is not known how much is waiting."; len(p.Stalls) > 0 {
			b.Detail += " " + p.Stalls[0] + "."
		}
	case stopped > 0:
		b.WaitsFor, b.Detail = waitsForMajority, fmt.Sprintf("This network cannot store it in %s.", plural(stopped, "partition"))
	case stall != "":
		b.WaitsFor, b.Detail = waitsForStall, stall+"."
	case p.Merging || b.Records > 0:
		b.WaitsFor, b.Detail = waitsForTransfer, "The link is up, and the stores are fetching."
	default:
		b.WaitsFor, b.Detail = waitsForNothing, "The link is up, and reports arrive as they are made."
	}
	return b
}
