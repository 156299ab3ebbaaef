package lab

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/tool/admin"
)

const copies = 3

// found makes each network by itself, and passes the example treaty round them.
func (l *Lab) found() error {
	var networks []*admin.Network
	for _, name := range l.Order {
		if _, err := os.Stat(machine.Dir(l.Dir).Network(name)); err == nil {
			return fmt.Errorf("%s holds a network %q but no %s; choose another directory", l.Dir, name, planFile)
		}
		var specs []admin.Spec
		for i, n := range l.Nodes {
			if n.Network == name {
				specs = append(specs, l.spec(&l.Nodes[i]))
			}
		}
		network, err := admin.New(name, copies, specs...)
		if err != nil {
			return err
		}
		networks = append(networks, network)
	}
	if err := admin.Agree(nil, networks...); err != nil {
		return err
	}
	for _, network := range networks {
		n := Network{URLs: network.URLs(), OperatorToken: network.OperatorToken(), Levels: treaty.ExampleLevels(network.Name())}
		for _, node := range network.Nodes {
			if node.Certificate != nil {
				n.CA, n.pem = filepath.Join(machine.Dir(l.Dir).Network(network.Name()), admin.CAFile), network.CA.Public
			}
			node.Listen, node.API, node.Link = AnyInterface(node.Listen), AnyInterface(node.API), AnyInterface(node.Link)
		}
		l.Networks[network.Name()] = n
	}
	return l.save(networks)
}

// spec describes a node to its founder, and gives a store its URL.
func (l *Lab) spec(n *Node) admin.Spec {
	s := admin.Spec{Name: n.Name, Role: n.Role, Zone: cmp.Or(n.Zone, n.Name), Address: n.Address}
	if n.Role == Gateway {
		s.Link = n.Outward
		for _, link := range l.Links {
			if link.Gateways[0] == n.Name {
				s.Partners = append(s.Partners, nodefolder.Partner{Network: link.Networks[1], Address: link.Entrance})
			}
		}
		return s
	}
	if n.URL = "https://" + n.Outward; onLoopback(n.Outward) {
		n.URL = "http://" + n.Outward
	}
	// A relative path is right on every site, and after the directory has moved.
	dir := machine.Dir(l.Dir)
	s.Data, _ = filepath.Rel(dir.Folder(n.Network, n.Name), dir.Data(n.Name)) // both are absolute
	s.URL = n.URL
	return s
}

func onLoopback(address string) bool {
	name, _, _ := net.SplitHostPort(address)
	return host.IsLoopback(name)
}

// AnyInterface returns where to listen for an address off loopback: a machine's name need not be the address of its own interface.
func AnyInterface(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && !onLoopback(address) {
		return ":" + port
	}
	return address
}

func (l *Lab) save(networks []*admin.Network) (err error) {
	for _, n := range networks {
		err = errors.Join(err, n.Save(machine.Dir(l.Dir).Network(n.Name())))
	}
	return err
}

func (l *Lab) load() (networks []*admin.Network, err error) {
	for _, name := range l.Order {
		n, err := admin.Load(l.Networks[name].Folder)
		if err != nil {
			return nil, err
		}
		networks = append(networks, n)
	}
	return networks, nil
}

// Treaty returns the text of the treaty that the lab's networks last agreed.
func (l *Lab) Treaty() ([]byte, error) {
	n, err := admin.Load(l.Networks[l.Order[0]].Folder)
	if err != nil {
		return nil, err
	}
	return n.State.Draft(n.State.TreatyDigest()).Text, nil
}

// Amend has every network sign the treaty's next version, as edit leaves it. It
// returns each network's documents, which take effect when published to it.
func (l *Lab) Amend(edit func([]byte) []byte) (map[string][][]byte, error) {
	networks, err := l.load()
	if err != nil {
		return nil, err
	}
	draft, err := networks[0].Draft()
	if err != nil {
		return nil, err
	}
	if err := admin.Agree(edit(draft), networks...); err != nil {
		return nil, err
	}
	return l.keep(networks)
}

// Restrict is Amend for a rule by which each network shares a kind only with the others.
func (l *Lab) Restrict(kind string) (map[string][][]byte, error) {
	networks, err := l.load()
	if err != nil {
		return nil, err
	}
	for _, n := range networks {
		rule, err := n.ShareRule(kind, n.State.Partners())
		if err != nil {
			return nil, err
		}
		if err := n.Share(rule); err != nil {
			return nil, err
		}
	}
	return l.keep(networks)
}

// keep saves the networks' folders, and returns their documents.
func (l *Lab) keep(networks []*admin.Network) (map[string][][]byte, error) {
	documents := map[string][][]byte{}
	for _, n := range networks {
		documents[n.Name()] = documentsOf(n)
	}
	return documents, l.save(networks)
}

func documentsOf(n *admin.Network) (all [][]byte) {
	for _, d := range n.State.Documents() {
		all = append(all, d)
	}
	return all
}
