package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/trust"
)

// A Spec describes a node that is to be made.
type Spec struct {
	Name    string `toml:"name"`
	Role    string `toml:"-"` // trust.RoleStore or trust.RoleGateway
	Zone    string `toml:"zone"`
	Address string `toml:"address"` // host:port at which its own network reaches it

	URL  string `toml:"url"`           // a store's public API: https, or http on loopback
	API  string `toml:"api,omitempty"` // where that listens, if not at its URL
	Data string `toml:"data"`          // a store's data directory; "data" in its folder by default
	// State is where the node writes, if its folder is read-only.
	State string `toml:"state,omitempty"`
	// Empty is for a move: the store starts there on an empty directory, and not on its disk or a copy.
	Empty bool `toml:"empty,omitempty"`

	Link     string               `toml:"link"`    // where a gateway listens for partners, if it does
	Partners []nodefolder.Partner `toml:"partner"` // whom a gateway dials
}

// ParseSpecs reads a file of [[store]] and [[gateway]] tables.
func ParseSpecs(text []byte) ([]Spec, error) {
	var file struct {
		Stores   []Spec `toml:"store"`
		Gateways []Spec `toml:"gateway"`
	}
	if err := nodefolder.DecodeTOML(text, &file); err != nil {
		return nil, err
	}
	specs := append(file.Stores, file.Gateways...)
	if len(specs) == 0 {
		return nil, errors.New("it has no [[store]] and no [[gateway]]")
	}
	for i := range specs {
		if specs[i].Role = trust.RoleGateway; i < len(file.Stores) {
			specs[i].Role = trust.RoleStore
		}
	}
	return specs, nil
}

func (s Spec) placed() placement.Node {
	return placement.Node{Name: s.Name, Zone: s.Zone, Address: s.Address, URL: plainURL(s.URL)}
}

// hostNames maps a name as browsers do before they look it up.
var hostNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// plainURL spells a store's URL as a certificate must name it: in lower-case ASCII, with no final dot or slash.
// It leaves one that it cannot read for configure to refuse.
func plainURL(typed string) string {
	u, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(typed), "/"))
	if err != nil {
		return typed
	}
	if name, err := hostNames.ToASCII(u.Hostname()); err == nil {
		u.Host = strings.Replace(u.Host, u.Hostname(), strings.TrimSuffix(name, "."), 1)
	}
	return u.String()
}

// newNode makes a node's keys and configuration.
func (n *Network) newNode(s Spec) (*nodefolder.Node, error) {
	node, err := n.configure(s)
	if err != nil {
		return nil, err
	}
	if node.Identity, err = n.Root.Certify(s.Name, s.Role); err != nil {
		return nil, err
	}
	if s.Role == trust.RoleStore {
		node.RepairAfter = n.repairAfter()
	}
	return node, node.Validate()
}

// repairAfter returns the longest that any store's folder here has been set to. A store that waited less would repair before the operator meant it to.
func (n *Network) repairAfter() string {
	var longest nodefolder.Config
	for _, name := range slices.Sorted(maps.Keys(n.Nodes)) {
		if n.Nodes[name].RepairTime() > longest.RepairTime() {
			longest = n.Nodes[name].Config
		}
	}
	return longest.RepairAfter
}

// configure makes all of a node but its identity.
func (n *Network) configure(s Spec) (*nodefolder.Node, error) {
	if err := nodefolder.CheckAddress("address", s.Address); err != nil {
		return nil, err
	}
	if host, _, _ := net.SplitHostPort(s.Address); host == "" || net.ParseIP(host).IsUnspecified() {
		return nil, fmt.Errorf("address: other nodes cannot dial %q; name the host", s.Address)
	}
	node := &nodefolder.Node{Config: nodefolder.Config{
		Format: nodefolder.Format, Network: n.Name(), Node: s.Name, Role: s.Role,
		Listen: s.Address, Link: s.Link, Data: s.Data, State: s.State, Partners: s.Partners,
	}}
	if s.Role == trust.RoleStore {
		node.Data = cmp.Or(s.Data, "data")
	}
	if s.URL != "" {
		u, err := url.Parse(s.placed().URL)
		if err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" || u.String() != u.Scheme+"://"+u.Host {
			return nil, fmt.Errorf("url: %.100q is not https://HOST:PORT", s.URL)
		}
		node.API = u.Host
		if u.Port() == "" {
			node.API = net.JoinHostPort(u.Hostname(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
		}
		node.API = cmp.Or(s.API, node.API)
		if old := n.Nodes[s.Name]; u.Scheme == "https" && old != nil && old.Certificate != nil && old.Certificate.Serves(u.Hostname()) {
			node.Certificate = old.Certificate // it may be the agency's own
		} else if u.Scheme == "https" {
			certificate, err := n.CA.Issue(u.Hostname())
			if err != nil {
				return nil, err
			}
			node.Certificate = &certificate
		}
	}
	return node, nil
}

// configureFromMap is configure for a node that is in use. The map has no data directory, link or partners.
func (n *Network) configureFromMap(name string) (*nodefolder.Node, error) {
	for _, m := range n.State.MapsAhead() {
		if store, ok := m.Store(name); ok {
			return n.configure(Spec{Name: name, Role: trust.RoleStore, Address: store.Address, URL: store.URL})
		} else if gateway, ok := m.Gateway(name); ok {
			return n.configure(Spec{Name: name, Role: trust.RoleGateway, Address: gateway.Address})
		}
	}
	return nil, fmt.Errorf("%s has no node %q in use", n.Name(), name)
}
