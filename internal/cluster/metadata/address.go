package metadata

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// addresses says where some nodes now are, in every map that names them. It is no
// new map, which would have to wait until the stores had met under the last.
type addresses struct {
	Number int              `json:"number"` // the highest counts
	Nodes  []placement.Node `json:"nodes"`
	// Settled is the last map that the root knew to be so. Earlier releases named none.
	Settled placement.ID `json:"settled,omitempty"`
	// Empty names the stores that start at their new addresses on empty disks.
	Empty []string `json:"empty,omitempty"`
	// Maps is given by a takeover: the root's maps that it knew, from the last that was settled.
	Maps []placement.ID `json:"maps,omitempty"`
	// Ends names the rehearsals that a takeover makes the network.
	Ends []trust.DocumentID `json:"ends,omitempty"`
}

func (a *addresses) check() error {
	if len(a.Nodes) > 2*placement.MaxNodes {
		return errors.New("it names too many nodes")
	}
	return nil
}

// NewAddresses returns the document that gives some nodes a new Address and URL.
func (s *State) NewAddresses(root *trust.Root, nodes []placement.Node, empty ...string) Document {
	return signAddresses(s, root, addresses{Nodes: nodes, Empty: empty})
}

func signAddresses(s *State, root *trust.Root, next addresses) Document {
	next.Number = 1
	for _, e := range s.byKind[kindAddresses] {
		next.Number = max(next.Number, e.body.(*addresses).Number+1)
	}
	if len(s.inUse) > 0 {
		next.Settled = s.inUse[0].ID
	}
	return root.Document(kindAddresses, next)
}

// FormerAddresses returns those that a home node has had before its last.
func (s *State) FormerAddresses(name string) (former []string) {
	if len(s.byKind[kindAddresses]) == 0 {
		return nil
	}
	var nodes []placement.Node
	for _, e := range s.byKind[kindAddresses] {
		nodes = append(nodes, e.body.(*addresses).Nodes...)
	}
	for _, e := range s.byKind[kindMap] {
		nodes = append(append(nodes, e.body.(*layout).Stores...), e.body.(*layout).Gateways...)
	}
	var now placement.Node
	for _, m := range s.signed {
		if node, named := m.Node(name); named {
			now = node
		}
	}
	for _, node := range nodes {
		if node.Name == name && now.Address != "" && node.Address != now.Address && !slices.Contains(former, node.Address) {
			former = append(former, node.Address)
		}
	}
	return former
}

// FormerStores returns the addresses, by name, of the stores that settled maps have left out, or that only forsaken maps name.
func (s *State) FormerStores() map[string]string {
	former := map[string]string{}
	for _, m := range slices.Concat(s.forsaken, s.signed) {
		for _, node := range m.Stores {
			former[node.Name] = node.Address
		}
	}
	for _, m := range s.MapsAhead() {
		for _, node := range m.Stores {
			delete(former, node.Name)
		}
	}
	return former
}

func movesInOrder(s *State) []*entry {
	return slices.SortedFunc(slices.Values(s.byKind[kindAddresses]), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.body.(*addresses).Number, b.body.(*addresses).Number), compareEntries(a, b))
	})
}

// readdress replaces home's maps with copies that have the nodes' present addresses.
func (s *State) readdress(maps []*placement.Map) {
	if s.Moves() == 0 {
		return
	}
	at := map[string]string{}
	for _, m := range maps {
		for _, node := range slices.Concat(m.Stores, m.Gateways) {
			at[node.Name] = node.Address
		}
	}
	moved := map[string]placement.Node{}
	var relocations []placement.Relocation
	var digest placement.Addressing
	for _, e := range movesInOrder(s) {
		id := e.Document.ID()
		digest += placement.Addressing(binary.BigEndian.Uint64(id[:]))
		relocation := placement.Relocation{After: digest, Empty: e.body.(*addresses).Empty}
		for _, node := range e.body.(*addresses).Nodes {
			if at[node.Name] != node.Address {
				relocation.Nodes = append(relocation.Nodes, node.Name)
			}
			moved[node.Name], at[node.Name] = node, node.Address
		}
		relocations = append(relocations, relocation)
	}
	move := func(nodes []placement.Node) []placement.Node {
		nodes = slices.Clone(nodes)
		for i := range nodes {
			if to, ok := moved[nodes[i].Name]; ok {
				nodes[i].Address, nodes[i].URL = to.Address, to.URL
			}
		}
		return nodes
	}
	for i := range maps {
		m := *maps[i]
		m.Stores, m.Gateways, m.Relocations = move(m.Stores), move(m.Gateways), relocations
		maps[i] = &m
	}
}

// Moves counts the times that nodes have been given new addresses.
func (s *State) Moves() int { return len(s.byKind[kindAddresses]) }

// MoveDocuments returns the document of each.
func (s *State) MoveDocuments() (docs []Document) {
	for _, e := range s.byKind[kindAddresses] {
		docs = append(docs, e.Document)
	}
	return docs
}
