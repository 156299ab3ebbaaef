package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab"
)

// remote is the flags of every command that calls a network's API.
type remote struct {
	URL     []string `help:"A store's URL. Give several to survive a dead store." env:"ENTENTE_URL" placeholder:"URL" group:"Which network:"`
	Token   string   `help:"A bearer token. The environment keeps it out of process lists." env:"ENTENTE_TOKEN" group:"Which network:"`
	CA      string   `help:"The network's CA certificate, for https." name:"ca" env:"ENTENTE_CA" placeholder:"FILE" group:"Which network:"`
	Dir     string   `help:"Take URLs, CA and operator token from the folder of 'entente up'." env:"ENTENTE_DIR" placeholder:"D" group:"Which network:"`
	Network string   `help:"Which of that folder's networks. The default is the first." env:"ENTENTE_NETWORK" group:"Which network:"`
}

// lookUp returns the network that --dir and --network name, or zero without --dir.
func (r *remote) lookUp() (name string, n lab.Network, err error) {
	if r.Dir == "" {
		if r.Network != "" {
			err = errors.New("--network needs --dir; a --url already belongs to one network")
		}
		return "", n, err
	}
	cluster, err := lab.ReadCluster(r.Dir)
	if err != nil {
		return "", n, fmt.Errorf("%w; has 'entente up --dir %s' finished starting?", err, r.Dir)
	}
	name = cmp.Or(append([]string{r.Network}, cluster.Order...)...)
	n, ok := cluster.Networks[name]
	if !ok {
		return "", n, fmt.Errorf("%s has no network %q, only %s", r.Dir, name, strings.Join(cluster.Order, ", "))
	}
	return name, n, nil
}

// config returns what the flags say, with --dir filling in the rest.
func (r *remote) config() (client.Config, error) {
	_, n, err := r.lookUp()
	if err != nil {
		return client.Config{}, err
	}
	config := n.Access()
	config.Token = strings.TrimSpace(cmp.Or(r.Token, config.Token))
	// A shell that is set up for a real network must not take what was typed for a lab.
	for _, url := range r.URL {
		if r.Dir != "" && !slices.Contains(n.URLs, strings.TrimRight(url, "/")) {
			return config, fmt.Errorf("%s is not a store of that network in %s: give either --url (or ENTENTE_URL) or --dir", url, r.Dir)
		}
	}
	if len(r.URL) > 0 {
		config.URLs = r.URL
	}
	if len(config.URLs) == 0 {
		return config, errors.New("say which network: --url URL (or ENTENTE_URL), or --dir with the folder of 'entente up'")
	}
	if r.CA != "" {
		if config.CA, err = os.ReadFile(r.CA); err != nil {
			return config, fmt.Errorf("read CA: %w", err)
		}
	}
	return config, nil
}

func (r *remote) connect() (*client.Client, error) {
	config, err := r.config()
	if err != nil {
		return nil, err
	}
	if config.Token == "" {
		return nil, errors.New("no token: set ENTENTE_TOKEN, or give --token")
	}
	return client.New(config)
}

// readFlags is the flags of every command that reads.
type readFlags struct {
	remote
	Stale bool `help:"Take a labelled stale answer if the network has no majority."`
	JSON  bool `help:"Print the API's answer as JSON." name:"json"`
}

func (r *readFlags) options(more ...client.ReadOption) []client.ReadOption {
	if r.Stale {
		more = append(more, client.Stale())
	}
	return more
}
