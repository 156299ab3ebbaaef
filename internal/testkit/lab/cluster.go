package lab

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
)

// The roles of nodes.
const (
	Store   = "store"
	Gateway = "gateway"
)

// ClusterFile is where a lab that is ready describes itself.
const ClusterFile = "cluster.json"

// planFile is the same description, kept from founding onward so that a lab can resume.
const planFile = "lab.json"

const clusterFormat = 1

// A Cluster says what a lab runs, and how to reach it.
type Cluster struct {
	Format   int                `json:"format"`
	Order    []string           `json:"order"` // of the networks, as they were listed
	Networks map[string]Network `json:"networks"`
	Nodes    []Node             `json:"nodes"`
	Links    []Link             `json:"links"`
	Control  *Control           `json:"control,omitempty"`
}

// A Network is one party's addresses and credentials.
type Network struct {
	URLs          []string `json:"urls"`
	CA            string   `json:"ca,omitempty"` // a file
	OperatorToken string   `json:"operator_token"`
	Levels        []string `json:"levels"` // lowest first
	Folder        string   `json:"folder"` // its root key and documents, for the governance commands

	pem []byte // what CA holds
}

// Access returns what a client needs to call the network as its operator.
func (n Network) Access() client.Config {
	return client.Config{URLs: n.URLs, Token: n.OperatorToken, CA: n.pem}
}

// A Node is a store or a gateway.
type Node struct {
	Name    string `json:"name"`
	Network string `json:"network"`
	Role    string `json:"role"`
	Zone    string `json:"zone,omitempty"`
	Dir     string `json:"dir"`           // its data
	URL     string `json:"url,omitempty"` // a store's API
	Address string `json:"address"`       // for calls from its own network
	Outward string `json:"outward"`       // where a store serves its API, and a gateway its partners
	Site    int    `json:"site"`
}

// A Link joins the gateway of one network that dials to that of another.
type Link struct {
	Name     string    `json:"name"`
	Networks [2]string `json:"networks"`
	Gateways [2]string `json:"gateways"`
	Entrance string    `json:"entrance"`
	Target   string    `json:"target"`
	Site     int       `json:"site"`
}

// Control is where a running lab takes actions: POST an Action as JSON to
// URL/fault, or GET URL/state, with the token as a bearer token.
type Control struct {
	URL   string `json:"url"`
	Token string `json:"token"`
}

// Select returns the nodes of a network that have a role. An empty name matches all.
func (c *Cluster) Select(network, role string) (nodes []Node) {
	for _, n := range c.Nodes {
		if (network == "" || n.Network == network) && (role == "" || n.Role == role) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// Client returns an operator's client of the store, which fails over to no other.
func (c *Cluster) Client(store Node) (*client.Client, error) {
	access := c.Networks[store.Network].Access()
	access.URLs = []string{store.URL}
	return client.New(access)
}

// ReadCluster returns the description that a lab in dir wrote when it was ready.
func ReadCluster(dir string) (*Cluster, error) { return readCluster(dir, ClusterFile) }

func readCluster(dir, name string) (*Cluster, error) {
	path, c := filepath.Join(dir, name), new(Cluster)
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(b, c); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if c.Format != clusterFormat {
		return nil, fmt.Errorf("%s has format %d, and this program reads %d", path, c.Format, clusterFormat)
	}
	for name, n := range c.Networks {
		if n.CA != "" {
			if n.pem, err = os.ReadFile(n.CA); err != nil {
				return nil, err
			}
			c.Networks[name] = n
		}
	}
	return c, nil
}

func (c *Cluster) write(dir, name string) error {
	b, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return host.WriteFile(host.Dir(dir), name, append(b, '\n'))
}
