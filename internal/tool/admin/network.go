// Package admin is what a network's operator does with its root key: found it,
// add and drain nodes, rotate keys, sign treaties and mint tokens. Everything
// happens in memory. Save and Load keep a Network in a folder.
//
// A change reaches running nodes only when its documents are published to one
// of them. Publishing all of State.Documents() is always right.
package admin

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// A Network is one network as its operator holds it. It is not safe for concurrent use.
type Network struct {
	Root  *trust.Root       // nil if the folder lacks its key: it can then only be read
	CA    trust.Certificate // clients of the public API pin CA.Public
	State *metadata.State
	// Nodes holds, by name, the nodes whose folders are still here. Their
	// Documents follow State.
	Nodes map[string]*nodefolder.Node

	running []metadata.Document // what the stores hold, if they have been asked
}

// New founds a network with its first nodes. copies is 3 or 5.
func New(name string, copies int, specs ...Spec) (*Network, error) {
	root, err := trust.NewRoot(name)
	if err != nil {
		return nil, err
	}
	n := &Network{Root: root, Nodes: map[string]*nodefolder.Node{}}
	if n.CA, err = trust.NewCA(name); err != nil {
		return nil, err
	}
	if n.State, err = metadata.Build(root.Anchor()); err != nil {
		return nil, err
	}
	if version.Newest > version.First {
		if err := n.Add(metadata.NewClusterVersion(root, version.Newest)); err != nil {
			return nil, err
		}
	}
	return n, n.Change(Change{Add: specs, Copies: copies})
}

// Name returns the network's name.
func (n *Network) Name() string { return n.State.Anchor().Network }

// Member returns the network's name and root key, as a treaty spells them.
func (n *Network) Member() treaty.Member {
	return treaty.Member{Name: n.Name(), RootKey: n.State.Anchor().String()}
}

// Add takes in documents, as charter.State.Add does.
func (n *Network) Add(docs ...metadata.Document) (err error) {
	n.State, err = n.State.Add(docs...)
	all := n.State.Documents()
	for _, node := range n.Nodes {
		node.Documents = all
	}
	return errors.Join(err, n.constrainCA())
}

// constrainCA has the authority vouch for the stores that are in use, and for no other site.
func (n *Network) constrainCA() error {
	if n.Root == nil {
		return nil
	}
	var hosts []string
	for _, address := range n.URLs() {
		if u, err := url.Parse(address); err == nil && u.Scheme == "https" {
			hosts = append(hosts, u.Hostname())
		}
	}
	ca, err := n.CA.For(hosts)
	if err != nil {
		return fmt.Errorf("%s: %w", CAFile, err)
	}
	n.CA = ca
	return nil
}

// A Change is the difference between one map and the next.
type Change struct {
	Add     []Spec
	Drain   []string // stores and gateways to take out of the map
	Copies  int      // 0 leaves it as it is
	Weights []int    // one for each partition; nil leaves them as they are
	Down    []string // stores that stay in the map, and are spared new replicas
}

// Change makes the new nodes and signs the next map. A drained store must keep
// running, if it can, until that map is settled; then Retire it.
func (n *Network) Change(c Change) error {
	previous := n.State.LatestMap()
	var want placement.Map
	if previous != nil {
		want = *previous
	}
	if c.Copies != 0 {
		want.Copies = c.Copies
	}
	if c.Weights != nil {
		want.Weights = c.Weights
	}
	for _, name := range c.Drain {
		if !inMap(previous, name) {
			return fmt.Errorf("%s has no node %q in its map", n.Name(), name)
		}
	}
	drained := func(node placement.Node) bool { return slices.Contains(c.Drain, node.Name) }
	want.Stores, want.Gateways = slices.DeleteFunc(slices.Clone(want.Stores), drained), slices.DeleteFunc(slices.Clone(want.Gateways), drained)

	var docs []metadata.Document
	added := map[string]*nodefolder.Node{}
	for _, spec := range c.Add {
		node, err := n.newNode(spec)
		if err == nil {
			err = n.checkUnused(spec)
		}
		if err != nil {
			return fmt.Errorf("node %.70q: %w", spec.Name, err)
		}
		added[spec.Name], docs = node, append(docs, node.Identity.Proof.Documents...)
		if spec.Role == trust.RoleStore {
			want.Stores = append(want.Stores, spec.placed())
		} else {
			want.Gateways = append(want.Gateways, spec.placed())
		}
	}
	next, err := placement.Plan(previous, want, c.Down...)
	if err != nil {
		return err
	}
	maps.Copy(n.Nodes, added)
	return n.Add(append(docs, metadata.NewMapAt(n.State.Site(n.Name()), n.Root, next)...)...)
}

// checkUnused keeps a new, empty store from being taken for one that held data.
func (n *Network) checkUnused(spec Spec) error {
	if slices.ContainsFunc(n.State.Keys(), func(k metadata.Key) bool { return k.Node == spec.Name }) {
		return errors.New("this name has been used; a new node needs a new one")
	}
	for _, m := range n.State.MapsAhead() {
		if i := slices.IndexFunc(m.Stores, func(s placement.Node) bool { return s.Address == spec.Address }); i >= 0 {
			return fmt.Errorf("%s belongs to %s until a map without it is settled", spec.Address, m.Stores[i].Name)
		}
	}
	return nil
}

func inMap(m *placement.Map, name string) bool {
	_, ok := m.Node(name)
	return ok
}

// InUse reports whether the node is in a map that is in force or still to come.
func (n *Network) InUse(name string) bool {
	return slices.ContainsFunc(n.State.MapsAhead(), func(m *placement.Map) bool { return inMap(m, name) })
}

// RotateRoot replaces the root key. Nodes go on as they are; tokens that the old
// root minted stop working once the rotation is published.
func (n *Network) RotateRoot() error { return n.rotate(n.State.RecoveryKeys(), nil) }

// rotate puts the new root and some more keys in escrow, if it is given a recovery key.
func (n *Network) rotate(recovery []trust.PublicKey, more []byte) (err error) {
	from := n.Root
	if from == nil {
		return ErrNoRoot
	}
	for _, to := range recovery {
		if from, err = from.Escrowing(to, append(more, n.CA.Private...)); err != nil {
			return fmt.Errorf("recovery key: %w", err)
		}
	}
	root, rotation := n.State.Rotate(from, n.running...)
	if err := root.Check(); err != nil {
		return err
	}
	n.Root = root
	if err := n.Add(rotation); err != nil {
		return err
	}
	n.State, _ = n.State.Add(n.running...) // what the rotation has kept after all; the rest is left out as in Fetch
	return n.Add(metadata.SuspendSignOn(n.State, root)...)
}

// Rekey gives a node a new key. Its old ones work until Retire. If its folder is not here, it gets a new one.
func (n *Network) Rekey(name string) (err error) {
	node := n.Nodes[name]
	if node == nil {
		if node, err = n.configureFromMap(name); err != nil {
			return err
		}
	}
	id, err := n.Root.Certify(name, node.Role)
	if err != nil {
		return err
	}
	n.Nodes[name], node.Identity, node.Replaces = node, id, nil
	for _, key := range n.State.Keys() {
		if key.Node == name {
			node.Replaces = append(node.Replaces, key.Key.ID().String())
		}
	}
	return n.Add(id.Proof.Documents...)
}

// Retire shuts out a node's keys, and returns how many. Of a node that is in
// use it spares the key in its folder, which Rekey must have made after the others.
// A stolen key's tokens become void too.
func (n *Network) Retire(name string, stolen bool) (int, error) {
	node := n.Nodes[name]
	if n.InUse(name) && node == nil && !stolen {
		return 0, fmt.Errorf("%s is in the map, and without its folder there is no telling which key it uses", name)
	}
	var docs []metadata.Document
	for _, key := range n.State.Keys() {
		sparing := n.InUse(name) && node != nil
		if key.Node != name || sparing && node.Identity.PublicKey() == key.Key || key.Retired && (!stolen || key.Stolen) {
			continue
		}
		if sparing && !key.Retired && !slices.Contains(node.Replaces, key.Key.ID().String()) {
			return 0, fmt.Errorf("%s has the key %s, which may be newer than the one in this folder: retire from the folder that made it, "+
				"or rekey the node from this one first", name, key.Key.ID())
		}
		docs = append(docs, n.State.Retire(n.Root, key.Key, stolen))
	}
	switch {
	case len(docs) == 0 && n.InUse(name):
		return 0, fmt.Errorf("%s is in use and has no other key: rekey it, or drain it and wait until the map is settled", name)
	case len(docs) == 0:
		return 0, fmt.Errorf("%s has no node %q with a key left to retire", n.Name(), name)
	case !n.InUse(name):
		delete(n.Nodes, name)
	}
	return len(docs), n.Add(docs...)
}

// OperatorToken returns the operator's token named "operator". It is the same
// until the root is rotated.
func (n *Network) OperatorToken() string {
	token, _ := n.Root.Token(trust.Claims{Role: trust.RoleOperator, Name: "operator"}) // these claims are valid
	return token
}

// URLs returns the public APIs of the stores that are in use.
func (n *Network) URLs() []string {
	var urls []string
	for _, m := range n.State.MapsAhead() {
		for _, store := range m.Stores {
			if url := store.URL; url != "" && !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}
