package compat

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/ownprocess"
)

// desk is where the corpus's webhook posts. The networks' addresses are signed into their maps,
// so where a test cannot have ports of its own, listening here is also the lock on those above it.
const desk = "127.0.0.1:9398"

// A site is a working copy of one release's corpus.
type site struct {
	t        *testing.T
	release  string
	dir, bin string
	lab      *lab.Lab
}

// eachRelease runs a test on a copy of every release's folder in a corpus, side by side.
func eachRelease(t *testing.T, corpus string, test func(*testing.T, *site)) {
	t.Parallel()
	labtest.Install(t) // so that the processes find it in Go's cache
	for _, release := range must(os.ReadDir(corpus))(t) {
		t.Run(release.Name(), func(t *testing.T) {
			t.Parallel()
			ownprocess.WithOwnPorts(t, func() { test(t, copySite(t, corpus, release.Name())) })
		})
	}
}

func copySite(t *testing.T, corpus, release string) *site {
	labtest.TakeTurn(t)
	s := &site{t: t, release: release, dir: labtest.Dir(t), bin: labtest.Install(t)}
	check(t, os.CopyFS(s.dir, os.DirFS(filepath.Join(corpus, release))))
	for _, link := range must(filepath.Glob(s.path("lab/data/*/documents.new")))(t) { // git keeps no empty folder
		check(t, os.Mkdir(filepath.Join(filepath.Dir(link), must(os.Readlink(link))(t)), 0o700))
	}
	return s
}

// start runs every node, with the link still cut.
func (s *site) start() { s.startOf("", 3) }

// startOf runs the nodes of one network, or with no name of both.
func (s *site) startOf(network string, stores int) {
	var listener net.Listener
	for deadline := time.Now().Add(5 * time.Minute); listener == nil; time.Sleep(100 * time.Millisecond) {
		var err error
		if listener, err = net.Listen("tcp", desk); err != nil && time.Now().After(deadline) {
			s.t.Fatal(err)
		}
	}
	go func() { _ = http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) }() // ends with the listener
	s.t.Cleanup(func() { listener.Close() })

	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	s.lab = must(lab.Open(ctx, lab.Config{Dir: s.path("lab"), Layout: lab.Layout{Networks: []string{"norvale", "tessaly"}, Stores: stores, Gateways: 1}}))(s.t)
	s.t.Cleanup(s.lab.Close)
	for name, n := range s.lab.Networks {
		n.OperatorToken = s.read("lab/networks/" + name + "/operator.token")
		s.lab.Networks[name] = n
	}
	check(s.t, s.lab.Start(ctx, s.lab.Select(network, "")...))
	check(s.t, s.lab.Announce())
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) read(name string) string {
	return strings.TrimSpace(string(must(os.ReadFile(s.path(name)))(s.t)))
}

// shell runs a script in the corpus. The function `as NETWORK SOURCE ...` runs entente with that source's token.
func (s *site) shell(script string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), "bash", "-euc", `as() { ENTENTE_NETWORK=$1 ENTENTE_TOKEN=$(cat "tokens/$2") entente "${@:3}"; }; `+script)
	cmd.Dir, cmd.Env = s.dir, []string{"PATH=" + s.bin + ":" + os.Getenv("PATH"), "HOME=" + s.dir, "ENTENTE_DIR=lab"}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// expect runs a script, which must succeed and print each of wants.
func (s *site) expect(script string, wants ...string) {
	s.t.Helper()
	out, err := s.shell(script)
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", script, err, out)
	}
	for _, want := range wants {
		if !strings.Contains(out, want) {
			s.t.Errorf("%s\nprinted %s\nwant %q", script, out, want)
		}
	}
}

// await runs a script until it succeeds.
func (s *site) await(script string) {
	s.t.Helper()
	labtest.Await(s.t, script, func() bool {
		_, err := s.shell(script)
		return err == nil
	})
}

// call asks a network's first store, with a GET if there is no body.
func (s *site) call(network, token, path, body string) io.Reader {
	s.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	req := must(http.NewRequestWithContext(s.t.Context(), method, s.lab.Networks[network].URLs[0]+path, strings.NewReader(body)))(s.t)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	check(s.t, err)
	defer resp.Body.Close()
	text := string(must(io.ReadAll(resp.Body))(s.t))
	if resp.StatusCode != http.StatusOK {
		s.t.Fatalf("%s: %s: %s", path, resp.Status, text)
	}
	return strings.NewReader(text)
}

func decode[T any](t *testing.T, r io.Reader) (v T) {
	t.Helper()
	check(t, json.NewDecoder(r).Decode(&v))
	return v
}

func observationsByID(t *testing.T, r io.Reader) map[any]map[string]any {
	rows := map[any]map[string]any{}
	for lines := bufio.NewScanner(r); lines.Scan(); {
		row := decode[map[string]any](t, strings.NewReader(lines.Text()))
		rows[row["id"]] = row
	}
	return rows
}

// holdsWhatItHeld compares a network with what the release answered. An observation may have gained fields.
func (s *site) holdsWhatItHeld(network string) {
	s.t.Helper()
	token := s.lab.Networks[network].OperatorToken
	then := observationsByID(s.t, must(gzip.NewReader(must(os.Open(s.path("answers/"+network+"-observations.ndjson.gz")))(s.t)))(s.t))
	now := observationsByID(s.t, s.call(network, token, "/v1/observations", ""))
	if len(now) != len(then) || len(then) == 0 {
		s.t.Errorf("%s has %d observations, and had %d", network, len(now), len(then))
	}
	for id, row := range then {
		for field, want := range row {
			if got := now[id][field]; !reflect.DeepEqual(got, want) {
				s.t.Fatalf("in %s, the %s of %v is now %v", network, field, row, got)
			}
		}
	}
	type holdings struct {
		Observations map[string]int64
		Digest       string `json:"holdings_digest"`
	}
	want := decode[holdings](s.t, strings.NewReader(s.read("answers/"+network+"-status.json")))
	if got := decode[holdings](s.t, s.call(network, token, "/v1/status", "")); !reflect.DeepEqual(got, want) {
		s.t.Errorf("%s holds %v, and held %v", network, got, want)
	}
}
