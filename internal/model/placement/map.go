// Package placement decides which stores hold each partition. It is pure.
package placement

import (
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
)

// MaxNodes bounds the stores of one map, and its gateways.
const MaxNodes = 1024

// MaxWeight bounds a partition's weight.
const MaxWeight = 1 << 20

// A Node is a store or a gateway. A partner's map holds only the names.
type Node struct {
	Name    string `json:"name"`
	Zone    string `json:"zone,omitempty"`    // nodes of one zone may fail together; empty is a zone of its own
	Address string `json:"address,omitempty"` // host:port for calls from its own network
	URL     string `json:"url,omitempty"`     // of a store's public API
}

// A Map is one version of a network's layout. It is never changed once made.
type Map struct {
	Version          int // 1 for the first, and one more for each that the root signs
	ID               ID  // see Identify
	Stores, Gateways []Node
	// Waits means that the map takes effect only once a store has found that its stores can serve it.
	Waits bool
	// Copies is 3 or 5: the replicas of each partition, if there are that many stores.
	Copies int
	// Weights says how busy each partition is, from 1 to MaxWeight. Nil means all alike.
	Weights []int
	// Partitions names each partition's stores, the preferred writer first.
	Partitions [record.Partitions][]string
	// Relocations lists the moves to new addresses that have been laid over the map, in order.
	Relocations []Relocation
	// Parent is a map that whoever has copied for this one is known to have held. A Repair names it.
	// A map of the root's has one only while a move to new addresses has put its settling in doubt.
	Parent ID

	root *Map // see Root; nil unless this is a Repair's map
}

// Replicas returns the stores that hold a partition, the preferred writer first.
// The caller must not change the slice.
func (m *Map) Replicas(p record.Partition) []string { return m.Partitions[p] }

// ReplicasOfAny returns the replicas of some partitions, each once.
func (m *Map) ReplicasOfAny(parts []record.Partition) (names []string) {
	for _, p := range parts {
		for _, name := range m.Replicas(p) {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// Holds reports whether a store is a replica of a partition.
func (m *Map) Holds(store string, p record.Partition) bool {
	return slices.Contains(m.Partitions[p], store)
}

// Held returns the partitions of which a store is a replica.
func (m *Map) Held(store string) (held []record.Partition) {
	for p, stores := range m.Partitions {
		if slices.Contains(stores, store) {
			held = append(held, record.Partition(p))
		}
	}
	return held
}

// Weight returns how busy a partition is.
func (m *Map) Weight(p record.Partition) int {
	if m.Weights == nil {
		return 1
	}
	return m.Weights[p]
}

// Majority returns how many of a partition's replicas are a majority.
func (m *Map) Majority(p record.Partition) int { return len(m.Partitions[p])/2 + 1 }

// WithoutMajority counts the partitions that have no majority while some stores are down.
func (m *Map) WithoutMajority(down []string) (n int) {
	for _, stores := range m.Partitions {
		if up := slices.DeleteFunc(slices.Clone(stores), func(s string) bool { return slices.Contains(down, s) }); len(up) <= len(stores)/2 {
			n++
		}
	}
	return n
}

// Unused returns the stores that hold no partition.
func (m *Map) Unused() (names []string) {
	for _, store := range m.Stores {
		if len(m.Held(store.Name)) == 0 {
			names = append(names, store.Name)
		}
	}
	return names
}

// InService returns the stores that hold a partition, or all while none is placed.
// Nothing may wait for the others, which self-repair has as a rule found dead.
func (m *Map) InService() []Node {
	holds := make(map[string]bool, len(m.Stores))
	for _, stores := range m.Partitions {
		for _, name := range stores {
			holds[name] = true
		}
		if len(holds) == len(m.Stores) {
			break
		}
	}
	return slices.DeleteFunc(slices.Clone(m.Stores), func(n Node) bool { return len(holds) > 0 && !holds[n.Name] })
}

// Crowded counts the partitions that have so many replicas in one zone that the rest are no majority. A sole replica is not crowded.
func (m *Map) Crowded() (n int) {
	zones := m.Zones()
	for _, stores := range m.Partitions {
		in, most := map[string]int{}, 0
		for _, name := range stores {
			if zone := zones[name]; zone != "" {
				in[zone]++
				most = max(most, in[zone])
			}
		}
		if most > 1 && len(stores)-most < Majority(len(stores)) {
			n++
		}
	}
	return n
}

// Store finds a store by name.
func (m *Map) Store(name string) (Node, bool) { return find(m.Stores, name) }

// Gateway finds a gateway by name.
func (m *Map) Gateway(name string) (Node, bool) { return find(m.Gateways, name) }

// Node finds a store or gateway by name. A nil map has none.
func (m *Map) Node(name string) (Node, bool) {
	if m == nil {
		return Node{}, false
	}
	return find(slices.Concat(m.Stores, m.Gateways), name)
}

// Weigh turns any measure of each partition's load into Weights. Every partition
// weighs something, since an idle one may not stay so.
func Weigh(loads []uint64) []int {
	const heaviest = 1000
	most, weights := max(slices.Max(loads), 1), make([]int, len(loads))
	for p, load := range loads {
		weights[p] = max(int(float64(load)/float64(most)*heaviest), 1)
	}
	return weights
}

func find(nodes []Node, name string) (Node, bool) {
	for _, n := range nodes {
		if n.Name == name {
			return n, true
		}
	}
	return Node{}, false
}

// Moves counts the replicas that a store must copy in order to go from one map to another.
func Moves(from, to *Map) (n int) {
	for p, stores := range to.Partitions {
		for _, s := range stores {
			if !from.Holds(s, record.Partition(p)) {
				n++
			}
		}
	}
	return n
}

// Check says why the map cannot be used.
func (m *Map) Check() error {
	if err := m.checkNodes(); err != nil {
		return err
	}
	for p, stores := range m.Partitions {
		if want := min(m.Copies, len(m.Stores)); len(stores) != want {
			return fmt.Errorf("partition %d has %d replicas, not %d", p, len(stores), want)
		}
		for i, name := range stores {
			if _, ok := m.Store(name); !ok || slices.Contains(stores[:i], name) {
				return fmt.Errorf("partition %d names %.70q twice, or it is not a store", p, name)
			}
		}
	}
	return nil
}

func (m *Map) checkNodes() error {
	switch {
	case m.Version < 1 || m.Version > MaxVersion:
		return fmt.Errorf("map version is %d: want 1 to %d", m.Version, MaxVersion)
	case m.Copies != 3 && m.Copies != 5:
		return fmt.Errorf("%d replicas: want 3 or 5", m.Copies)
	case len(m.Stores) == 0 || len(m.Stores) > MaxNodes || len(m.Gateways) > MaxNodes:
		return fmt.Errorf("%d stores and %d gateways: want at least one store, and at most %d of each", len(m.Stores), len(m.Gateways), MaxNodes)
	case m.Weights != nil && (len(m.Weights) != record.Partitions || slices.Min(m.Weights) < 1 || slices.Max(m.Weights) > MaxWeight):
		return fmt.Errorf("want a weight from 1 to %d for each of %d partitions", MaxWeight, record.Partitions)
	}
	names, addresses := map[string]bool{}, map[string]string{}
	for _, n := range slices.Concat(m.Stores, m.Gateways) {
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %.70q", n.Name)
		}
		// One process that answered under two names would count twice toward a majority.
		if other, taken := addresses[n.Address]; taken && n.Address != "" {
			return fmt.Errorf("%s and %s have the same address, %s", other, n.Name, n.Address)
		}
		names[n.Name], addresses[n.Address] = true, n.Name
	}
	return nil
}

// Majority returns how many of n stores are more than half.
func Majority(n int) int { return n/2 + 1 }
