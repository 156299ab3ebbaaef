package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// Move gives nodes new addresses, and rewrites their folders if they are here. They keep
// their keys, their data and their partitions, so it needs no majority.
func (n *Network) Move(specs ...Spec) error {
	var placed []placement.Node
	var empty []string
	moved := map[string]*nodefolder.Node{}
	for _, spec := range specs {
		if slices.ContainsFunc(placed, func(p placement.Node) bool { return p.Name == spec.Name || p.Address == spec.Address }) {
			return fmt.Errorf("node %.70q: its name or its address is given twice", spec.Name)
		}
		node, err := n.moveNode(spec)
		if err != nil {
			return fmt.Errorf("node %.70q: %w", spec.Name, err)
		}
		moved[spec.Name], placed = node, append(placed, spec.placed())
		if spec.Empty {
			empty = append(empty, spec.Name)
		}
	}
	for name, node := range moved {
		if n.Nodes[name] != nil {
			n.Nodes[name] = node
		}
	}
	return n.Add(n.State.NewAddresses(n.Root, placed, empty...))
}

func (n *Network) moveNode(spec Spec) (*nodefolder.Node, error) {
	known := false
	for _, m := range n.State.MapsAhead() {
		find := m.Gateway
		if spec.Role == trust.RoleStore {
			find = m.Store
		}
		if node, ok := find(spec.Name); ok {
			if known = true; spec.Zone != "" && spec.Zone != node.Zone {
				return nil, errors.New("zone: a move changes no placement; to change a node's zone, replace it")
			}
		}
		// A store that had not heard of the move would take one node for the other.
		for _, other := range slices.Concat(m.Stores, m.Gateways) {
			if other.Address == spec.Address && other.Name != spec.Name {
				return nil, fmt.Errorf("%s belongs to %s; move that away first", spec.Address, other.Name)
			}
		}
	}
	if !known {
		return nil, fmt.Errorf("%s has no %s of this name in use", n.Name(), spec.Role)
	}
	old := n.Nodes[spec.Name]
	if old != nil {
		spec.Data, spec.Link = cmp.Or(spec.Data, old.Data), cmp.Or(spec.Link, old.Link)
		spec.State = cmp.Or(spec.State, old.State)
		if spec.Partners == nil {
			spec.Partners = old.Partners
		}
	}
	node, err := n.configure(spec)
	if err != nil || old == nil {
		return nil, err
	}
	moved := *old
	moved.Listen, moved.API, moved.Certificate = node.Listen, node.API, node.Certificate
	moved.Data, moved.State, moved.Link, moved.Partners = node.Data, node.State, node.Link, node.Partners
	return &moved, moved.Validate()
}

// Claim tells the stores that have lost their disks that they are the network's, as far as this folder knows.
func (n *Network) Claim() error { return n.Add(metadata.Claim(n.State, n.Root)...) }

// TakeOver makes the nodes of the latest map, where they now are, the network's only site. Any other that hears of it stands down.
func (n *Network) TakeOver() error { return n.Add(n.State.NewSite(n.Root)...) }
