package lab

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/testkit/lab/machine"
)

// A Layout is the size of a lab.
type Layout struct {
	Networks         []string
	Stores, Gateways int // in each network
	Zones            int // to which those are dealt; 0 gives each its own
	Hubs             int // how many of the first networks are linked to all, while the rest are linked only to those; 0 links every two
}

// Check says why no lab can have this layout.
func (l Layout) Check() error {
	const maxNodes = 500
	switch {
	case len(l.Networks) < 1 || len(l.Networks) > treaty.MaxMembers:
		return fmt.Errorf("give from 1 to %d networks", treaty.MaxMembers)
	case len(slices.Compact(slices.Sorted(slices.Values(l.Networks)))) < len(l.Networks):
		return errors.New("two networks have the same name")
	case l.Stores < 1 || l.Gateways < 1:
		return errors.New("a network needs at least one store and one gateway")
	case l.Hubs < 0 || l.Hubs > len(l.Networks):
		return errors.New("there cannot be more hubs than networks")
	case l.Zones < 0 || l.Zones > l.Stores:
		return errors.New("each zone needs a store")
	case l.Stores > maxNodes || l.Gateways > maxNodes || l.nodes() > 2*maxNodes:
		return fmt.Errorf("a lab runs at most %d nodes", 2*maxNodes)
	}
	return nil
}

func (l Layout) nodes() int { return len(l.Networks) * (l.Stores + l.Gateways) }

// Ports is how many a lab on one machine needs.
func (l Layout) Ports() int {
	hubs := len(l.hubs())
	return 2*l.nodes() + (hubs*(hubs-1)/2+hubs*(len(l.Networks)-hubs))*l.Gateways
}

// hubs returns the networks that are linked to all others.
func (l Layout) hubs() []string { return l.Networks[:cmp.Or(l.Hubs, len(l.Networks))] }

// A Site is a computer that hosts nodes, on ports from Port upward.
type Site struct {
	machine.Host
	Hostname string
	Port     int
}

// place gives every node and link its site and addresses. Nodes are dealt to the
// sites in order: each network's stores, and then its gateways.
func (l Layout) place(sites []Site) *Cluster {
	c := &Cluster{Format: clusterFormat, Order: l.Networks, Networks: map[string]Network{}}
	used := make([]int, len(sites))
	port := func(site int) string {
		used[site]++
		return strconv.Itoa(sites[site].Port + used[site] - 1)
	}
	address := func(site int) string { return net.JoinHostPort(sites[site].Hostname, port(site)) }
	for _, network := range l.Networks {
		for i := range l.Stores + l.Gateways {
			n := Node{Network: network, Role: Store, Site: len(c.Nodes) % len(sites)}
			if i >= l.Stores {
				n.Role, i = Gateway, i-l.Stores
			}
			if n.Name = fmt.Sprintf("%s-%s-%d", network, n.Role, i+1); l.Zones > 0 {
				n.Zone = fmt.Sprint("zone-", i%l.Zones+1)
			}
			n.Outward = address(n.Site)
			c.Nodes = append(c.Nodes, n)
		}
	}
	for i := range c.Nodes {
		c.Nodes[i].Address = address(c.Nodes[i].Site)
	}
	for i, a := range l.hubs() {
		for _, b := range l.Networks[i+1:] {
			far := c.Select(b, Gateway)
			for g, near := range c.Select(a, Gateway) {
				c.Links = append(c.Links, Link{
					Name: near.Name + "." + b, Networks: [2]string{a, b}, Gateways: [2]string{near.Name, far[g].Name},
					Entrance: net.JoinHostPort(loopback, port(near.Site)), Target: far[g].Outward, Site: near.Site,
				})
			}
		}
	}
	return c
}

const loopback = "127.0.0.1"
