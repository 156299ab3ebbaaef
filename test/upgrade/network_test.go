package upgrade_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/internal/tool/admin"
)

// A network's nodes are run as an operator runs them, each by a program of its own.
type network struct {
	*testing.T
	*admin.Network
	folder           string
	stores, gateways []*node
}

type node struct {
	*testing.T
	name, folder, url, log string
	process                *exec.Cmd // nil while it is stopped
}

// foundPair founds a network of five stores and two gateways, and a small partner. The link between them is cut.
func foundPair(t *testing.T, program string, quality linksim.Profile) (home, partner *network, link *linksim.Link) {
	t.Helper()
	dir, port := labtest.Dir(t), labtest.Ports(t, 20)
	address := func() string { port++; return fmt.Sprint("127.0.0.1:", port-1) }
	entrance, border := address(), address()
	found := func(name string, stores, gateways int, gateway admin.Spec) *network {
		n := &network{T: t, folder: filepath.Join(dir, name)}
		var specs []admin.Spec
		for i := range stores + gateways {
			spec, role := gateway, &n.gateways
			if spec.Name, spec.Role = fmt.Sprint("gateway-", i+1-stores), trust.RoleGateway; i < stores {
				spec, role = admin.Spec{Name: fmt.Sprint("store-", i+1), Role: trust.RoleStore, URL: "http://" + address()}, &n.stores
			}
			spec.Address = address()
			m := &node{T: t, name: spec.Name, folder: admin.NodeFolder(n.folder, spec.Name), url: spec.URL, log: filepath.Join(dir, name+"-"+spec.Name+".log")}
			t.Cleanup(func() { m.stop(syscall.SIGKILL) })
			specs, *role = append(specs, spec), append(*role, m)
		}
		n.Network = must(admin.New(name, 3, specs...))(t)
		return n
	}
	home = found("norvale", 5, 2, admin.Spec{Partners: []nodefolder.Partner{{Network: "tessaly", Address: entrance}}})
	partner = found("tessaly", 1, 1, admin.Spec{Link: border})
	link = linksim.New(quality)
	link.Cut()
	t.Cleanup(link.Close)
	must(link.Forward(linksim.A, entrance, border))(t)
	check(t, admin.Agree(nil, home.Network, partner.Network))
	for _, n := range []*network{home, partner} {
		check(t, n.Save(n.folder))
		for _, m := range n.stores {
			must(n.run(program, "provision", m.folder))(t)
		}
		for _, m := range slices.Concat(n.stores, n.gateways) {
			m.start(program)
		}
	}
	for _, m := range slices.Concat(home.stores, partner.stores) {
		m.awaitReady()
	}
	return home, partner, link
}

func (m *node) start(program string) {
	m.Helper()
	log := must(os.OpenFile(m.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))(m.T)
	defer log.Close()
	m.process = exec.Command(program, "serve", m.folder)
	m.process.Stderr, m.process.Env = log, append(os.Environ(), "GOMAXPROCS=2")
	check(m.T, m.process.Start())
}

func (m *node) stop(how syscall.Signal) {
	if m.process != nil {
		_ = m.process.Process.Signal(how) // it may have ended
		if err := m.process.Wait(); err != nil && how != syscall.SIGKILL {
			m.Errorf("%s ended with %v", m.name, err)
		}
		m.process = nil
	}
}

func (m *node) isReady() bool {
	resp, err := http.Get(m.url + "/readyz")
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}

func (m *node) awaitReady() {
	m.Helper()
	labtest.Await(m.T, m.name+" to be ready", m.isReady)
}

func (m *node) logged(text string) bool {
	return strings.Contains(string(must(os.ReadFile(m.log))(m.T)), text)
}

// replace does what an orchestrator does: it waits for no more than a store's /readyz, or a gateway's answer.
func (n *network) replace(m *node, program string) {
	n.Helper()
	m.stop(syscall.SIGTERM)
	if m.start(program); m.url != "" {
		m.awaitReady()
		return
	}
	operator := n.client(n.OperatorToken())
	labtest.Await(n.T, m.name+" to answer", func() bool {
		status, err := operator.Upgrade(n.Context())
		return err == nil && slices.ContainsFunc(status.Nodes, func(v client.NodeVersions) bool { return v.Name == m.name && v.Error == "" })
	})
}

// run returns what a command has printed.
func (n *network) run(program string, args ...string) (string, error) {
	cmd := exec.CommandContext(n.Context(), program, args...)
	cmd.Env = append(os.Environ(), "ENTENTE_URL="+strings.Join(n.URLs(), ","), "ENTENTE_TOKEN="+n.OperatorToken())
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("entente %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// client calls some stores, or else all.
func (n *network) client(token string, urls ...string) *client.Client {
	if urls == nil {
		urls = n.URLs()
	}
	c := must(client.New(client.Config{URLs: urls, Token: token, Timeout: time.Minute}))(n.T)
	n.Cleanup(c.Close)
	return c
}

func (n *network) enrol(name, role string) *client.Client {
	levels := treaty.ExampleLevels(n.Name())
	e := client.Enrolment{Name: name, Role: role, Authority: "Roads", Level: levels[len(levels)-1]}
	return n.client(must(n.client(n.OperatorToken()).Enrol(n.Context(), e))(n.T))
}
