package admin

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/platform/trust"
)

const someNodes = `
[[store]]
name = "store-1"
zone = "north"
address = "10.1.0.1:7401"
url = "https://store-1.example/"

[[gateway]]
name = "gateway-1"
address = "10.1.0.11:7401"
link = ":7402"
partner = [{ network = "tessaly", address = "gateway.tessaly.example:7402" }]
`

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newFrom(nodes string) (*Network, error) {
	specs, err := ParseSpecs([]byte(nodes))
	if err != nil {
		return nil, err
	}
	return New("norvale", 3, specs...)
}

func TestFolderSurvivesSavingAndRotation(t *testing.T) {
	dir, n := t.TempDir(), must(newFrom(someNodes))
	check(n.Save(dir))
	config := filepath.Join(NodeFolder(dir, "store-1"), nodefolder.ConfigFile)
	edited := append([]byte("# ask before changing\n"), must(os.ReadFile(config))...)
	check(os.WriteFile(config, edited, 0o600))
	oldKey, oldToken := n.Root.PrivatePEM(), n.OperatorToken()

	n = must(Load(dir))
	check(n.RotateRoot())
	check(n.Rekey("gateway-1"))
	check(n.Save(dir))
	again := must(Load(dir))
	if !reflect.DeepEqual(again.State.Documents(), n.State.Documents()) || again.OperatorToken() == oldToken {
		t.Error("the rotation did not survive")
	}
	former := must(trust.Keyring{}.With(oldKey))
	if !slices.ContainsFunc(must(again.Keyring(dir)), func(key ed25519.PrivateKey) bool { return key.Equal(former[0]) }) {
		t.Error("the folder can no longer decrypt an archive from before the rotation")
	}
	for name, node := range n.Nodes {
		loaded := must(nodefolder.LoadNode(NodeFolder(dir, name)))
		if !reflect.DeepEqual(loaded, node) {
			t.Errorf("%s came back changed", name)
		}
		check(again.State.AdmitHome(loaded.Identity.Proof))
	}
	if store := n.Nodes["store-1"]; store.API != "store-1.example:443" || must(store.APITLS(t.TempDir())) == nil || !bytes.Equal(must(os.ReadFile(config)), edited) {
		t.Errorf("the API is at %q, or the operator's comment is lost", store.API)
	}
	check(filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, onServer := must(os.ReadFile(path)), strings.Contains(path, nodesDir)
		if onServer && (bytes.Contains(text, oldKey) || bytes.Contains(text, n.Root.PrivatePEM()) || bytes.Contains(text, n.CA.Private)) {
			t.Errorf("%s holds a key that it should not", path)
		}
		if must(entry.Info()).Mode().Perm() != 0o600 {
			t.Errorf("others can read %s", path)
		}
		return nil
	}))
}

func TestDamagedFolderIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(must(newFrom(someNodes)).Save(dir))
	path := filepath.Join(dir, nodefolder.DocumentsFile)
	check(os.WriteFile(path, must(os.ReadFile(path))[1:], 0o600))
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}

func TestBadNodeFiles(t *testing.T) {
	for _, c := range []struct{ old, new, cause string }{
		{"zone =", "zoen =", "line 4: unknown key"},
		{`"north"`, "north", "line 4"},
		{`"store-1"`, `"../store"`, "is not a name"},
		{`"gateway-1"`, `"store-1"`, "two nodes"},
		{"10.1.0.11:7401", "10.1.0.1:7401", "same address"},
		{"10.1.0.1:7401", "10.1.0.1", "not HOST:PORT"},
		{"10.1.0.1:7401", "0.0.0.0:7401", "cannot dial"},
		{"https:", "http:", "in the clear"},
		{"example/", "example/api", "not https://HOST:PORT"},
		{`zone = "north"`, `link = ":1"`, "only a gateway"},
		{someNodes, "", "no [[store]]"},
	} {
		if _, err := newFrom(strings.Replace(someNodes, c.old, c.new, 1)); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%q: want %q, got %v", c.new, c.cause, err)
		}
	}
}

func TestChangesThatWouldEndangerData(t *testing.T) {
	n := must(newFrom(someNodes))
	before := n.State
	_, retireErr := n.Retire("store-1", false)
	for cause, err := range map[string]error{
		"has been used":      n.Change(Change{Drain: []string{"store-1"}, Add: []Spec{{Name: "store-1", Role: "store", Address: "a:1"}}}),
		"belongs to store-1": n.Change(Change{Drain: []string{"store-1"}, Add: []Spec{{Name: "store-2", Role: "store", Address: "10.1.0.1:7401"}}}),
		"at least one store": n.Change(Change{Drain: []string{"store-1"}}),
		"has no node":        n.Change(Change{Drain: []string{"store-9"}}),
		"is in use":          retireErr,
	} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if n.State != before || len(n.Nodes) != 2 {
		t.Error("a refused change left a trace")
	}
}

func TestCommandsTakeTurns(t *testing.T) {
	dir := t.TempDir()
	check(must(newFrom(someNodes)).Save(dir))
	done := make(chan error)
	for range 4 {
		go func() {
			s := must(Begin(t.Context(), dir))
			defer s.Close()
			check(s.RotateRoot())
			done <- s.Commit(t.Context())
		}()
	}
	for range 4 {
		check(<-done)
	}
	if got := len(must(Load(dir)).State.Rotations()); got != 4 {
		t.Errorf("%d of 4 rotations survive", got)
	}
}
