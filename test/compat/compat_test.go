// Package compat holds files as each release wrote them: in testdata a store's,
// in corpus all that two networks and their users keep, and in summaries a store in mid-merge.
// Every later version must open them whole, so none is ever changed. Each release adds its own:
//
//	go test ./test/compat -add VERSION
//	test/compat/freeze ENTENTE test/compat/corpus/VERSION
//	test/compat/freeze-summary ENTENTE test/compat/summaries/VERSION
package compat

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/inspect"
)

var add = flag.String("add", "", "write testdata/`VERSION` with this build")

// A picture is what a store answered. It leaves out the picture digest, which changes with the verdict rule.
type picture struct {
	Status struct {
		Observations   map[string]int64 `json:"observations"`
		HoldingsDigest string           `json:"holdings_digest"`
		Facts          int64            `json:"facts"`
		Contested      int64            `json:"contested"`
	}
	Facts []struct {
		Thing, Attribute, Status, Rule string
		Value                          any
		Inputs                         []struct {
			ID, Network, Authority, Source, Level, Class, Role string
			Weight                                             float64
		}
	}
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pictureOf(t *testing.T, c *client.Client) (p picture) {
	var facts []*client.Fact
	for _, f := range must(c.Facts(t.Context()))(t).Facts {
		facts = append(facts, must(c.Fact(t.Context(), f.Thing, f.Attribute))(t))
	}
	whole := map[string]any{"Status": must(c.Status(t.Context()))(t), "Facts": facts}
	check(t, json.Unmarshal(must(json.Marshal(whole))(t), &p))
	return p
}

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("no other node is running")
}

// serve runs a release's store by itself, and returns an operator's client.
func serve(t *testing.T, dir string) *client.Client {
	setup := must(nodefolder.LoadNode(filepath.Join(dir, "node")))(t)
	n := must(node.New(node.Config{
		Identity: setup.Identity, Documents: setup.Documents, Transport: noNetwork{},
		Clock: host.SystemClock(), Disk: host.Dir(filepath.Join(dir, "data")), Log: slog.New(slog.DiscardHandler),
	}))(t)
	ended := make(chan error)
	go func() { ended <- n.Run(t.Context()) }()
	server := httptest.NewServer(n.API)
	c := must(client.New(client.Config{URLs: []string{server.URL}, Token: string(must(os.ReadFile(filepath.Join(dir, "token")))(t))}))(t)
	t.Cleanup(func() {
		c.Close()
		server.Close()
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	labtest.Await(t, "the store to answer", func() bool {
		_, err := c.Status(t.Context())
		return err == nil
	})
	return c
}

func TestEveryReleasesStoreGivesTheSamePicture(t *testing.T) {
	if *add != "" {
		record(t, filepath.Join("testdata", *add))
	}
	for _, release := range must(os.ReadDir("testdata"))(t) {
		t.Run(release.Name(), func(t *testing.T) {
			dir := t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", release.Name()))))
			var want picture
			check(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "picture.json")))(t), &want))

			report := must(inspect.Store(host.Dir(filepath.Join(dir, "data"))))(t)
			if len(report.Problems)+len(report.Notes) > 0 || report.Sealed == 0 || report.Unsealed == 0 || report.HoldingsDigest != want.Status.HoldingsDigest {
				t.Errorf("want a sound directory with both blocks and write-ahead rows, and got %+v", report)
			}
			if release.Name() == "0.1.0" {
				want.Status.Contested++ // rule 2 queues road/9, on which a revoked commander spoke
			}
			if got := pictureOf(t, serve(t, dir)); !reflect.DeepEqual(got, want) {
				t.Errorf("got %+v\nwant %+v", got, want)
			}
		})
	}
}
