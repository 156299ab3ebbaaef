// Package labtest starts real networks for end-to-end tests. The nodes are
// further processes of the test binary, so they are built as the test is.
package labtest

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

// init turns a test binary that a lab has started into a node.
func init() {
	if len(os.Args) != 6 || os.Args[4] != machine.NodeFlag {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	var summaries summarysync.Limits
	if _, err := os.Stat(filepath.Join(os.Args[3], lingerFile)); err == nil {
		summaries = summarysync.Limits{Always: true, Linger: time.Hour}
	}
	err := lab.ServeNode(ctx, os.Args[3], os.Args[5], summaries)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// lingerFile, in a lab's directory, is how Linger tells the nodes.
const lingerFile = "linger"

// Linger has the nodes that start from now on fetch a summary of any backlog, and leave its history until a reader asks for that.
func (l Lab) Linger() {
	l.t.Helper()
	if err := os.WriteFile(filepath.Join(l.Dir, lingerFile), nil, 0o600); err != nil {
		l.t.Fatal(err)
	}
}

// A Lab is a running lab whose methods fail the test.
type Lab struct {
	*lab.Lab
	t testing.TB
}

// Start runs networks on free ports until the test ends, with their links up.
// `entente fault --dir` works on the lab's Dir, which has a cluster.json. Under -short it skips the test.
func Start(t testing.TB, stores, gateways int, networks ...string) Lab {
	t.Helper()
	TakeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// The ports outlast the lab, which a test may close and resume.
	layout := lab.Layout{Networks: networks, Stores: stores, Gateways: gateways}
	l, err := lab.Up(ctx, lab.Config{Dir: Dir(t), Layout: layout, Port: Ports(t, layout.Ports())})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		meter, _, _ := l.Measure(context.Background()) // this machine always answers
		for name, usage := range meter.Nodes {
			if usage.State == machine.Crashed {
				t.Errorf("%s crashed: %s", name, usage.LastWords)
			}
		}
		l.Close()
	})
	return Lab{l, t}
}

// Do carries out an action of `entente fault`.
func (l Lab) Do(verb string, args ...string) {
	l.t.Helper()
	if err := l.Fault(l.t.Context(), verb, args...); err != nil {
		l.t.Fatal(err)
	}
}

// Operator returns a client of a network, with its operator's token.
func (l Lab) Operator(network string) *client.Client {
	l.t.Helper()
	c, err := client.New(l.Networks[network].Access())
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(c.Close)
	return c
}

// Settle waits until every store holds the same, and shows the same picture.
func (l Lab) Settle() *client.Status {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	status, err := l.Agreement(ctx, l.Select("", lab.Store))
	if err != nil {
		l.t.Fatal(err)
	}
	return status
}
