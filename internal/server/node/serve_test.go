package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/lab/ports"
	"example.org/entente/internal/tool/admin"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func freeAddresses(t *testing.T, n int) (addresses []string) {
	first, release, err := ports.Reserve(n)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	for i := range n {
		addresses = append(addresses, ports.Address(first+i))
	}
	return addresses
}

func TestAReportCrossesRealSockets(t *testing.T) {
	at := freeAddresses(t, 7)
	a := must(admin.New("a", 3,
		admin.Spec{Name: "a-store", Role: trust.RoleStore, Address: at[0], URL: "https://" + at[1]},
		admin.Spec{Name: "a-gateway", Role: trust.RoleGateway, Address: at[2], Link: at[3]}))
	b := must(admin.New("b", 3,
		admin.Spec{Name: "b-store", Role: trust.RoleStore, Address: at[4], URL: "http://" + at[5]},
		admin.Spec{Name: "b-gateway", Role: trust.RoleGateway, Address: at[6], Partners: []nodefolder.Partner{{Network: "a", Address: at[3]}}}))
	if err := admin.Agree(nil, a, b); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer cancel()
	for _, n := range []*admin.Network{a, b} {
		for name, setup := range n.Nodes {
			folder := filepath.Join(dir, name)
			err := setup.Save(folder)
			if data := setup.DataDir(folder); setup.Role == trust.RoleStore {
				err = errors.Join(err, os.MkdirAll(data, 0o700), store.Provision(host.Dir(data)))
			}
			if err != nil {
				t.Fatal(err)
			}
			nodes.Go(func() {
				if err := Serve(ctx, folder, 0, Hooks{}); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
	eventually := func(try func() error) {
		t.Helper()
		for err := try(); err != nil; err = try() {
			if !host.Sleep(ctx, 50*time.Millisecond) {
				t.Fatal(err)
			}
		}
	}

	token := must(a.Root.Token(trust.Claims{Role: trust.RoleSource, Name: "crew", Authority: "roads", Level: treaty.ExampleLevels("a")[0]}))
	device := must(client.NewDevice(must(client.New(client.Config{URLs: a.URLs(), CA: a.CA.Public, Token: token})), client.DeviceConfig{}))
	if err := device.Observe(client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("closed")}); err != nil {
		t.Fatal(err)
	}
	eventually(func() error { return device.Flush(ctx, nil) })
	reader := must(client.New(client.Config{URLs: b.URLs(), Token: b.OperatorToken()}))
	eventually(func() error {
		fact, err := reader.Fact(ctx, "bridge/1", "status")
		if err == nil && (fact.Value != client.Text("closed") || fact.Network != "a") {
			t.Errorf("got %+v", fact)
		}
		return err
	})

	transport, _, err := Connect(b.Nodes["b-store"])
	if err != nil {
		t.Fatal(err)
	}
	stats := must(gateway.Report.Call(ctx, rpc.Endpoint{Transport: transport, URL: "https://" + at[6]}, struct{}{}))
	if p := stats.Partners[0]; p.State != route.Up || p.Links[0].Gateway != "a-gateway" || p.ReceivedBytes == 0 {
		t.Errorf("got %+v", stats)
	}
	if _, err := gateway.Report.Call(ctx, rpc.Endpoint{Transport: transport, URL: "https://" + at[2]}, struct{}{}); err == nil {
		t.Error("a node of b made a home call in a")
	}
	folder := filepath.Join(dir, "a-store")
	if err := Serve(ctx, folder, 0, Hooks{}); err == nil || !strings.Contains(err.Error(), "in use by another process") {
		t.Errorf("a second store on one directory gave %v", err)
	}
	profiles := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(folder, ProfileFile)))))
	resp, err := http.Get(profiles + "/heap")
	if err != nil {
		t.Fatal(err)
	}
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		t.Errorf("heap profile: %s", resp.Status)
	}
}

func TestOnlyAGatewayCallsForAPartner(t *testing.T) {
	mux := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Served", name+" "+rpc.Caller(r.Context()).Network)
		}
	}
	for _, c := range []struct {
		role   string
		header []string
		want   string
	}{
		{trust.RoleStore, nil, "home a"},
		{trust.RoleGateway, []string{"b"}, "partner b"},
		{trust.RoleGateway, []string{""}, ""},
		{trust.RoleGateway, []string{"a"}, ""},
		{trust.RoleStore, []string{"b"}, ""},
	} {
		ctx := rpc.WithCaller(t.Context(), rpc.Peer{Network: "a", Node: "n", Role: c.role})
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, rpc.Version+"x", nil)
		for _, name := range c.header {
			r.Header.Add(route.CallerHeader, name)
		}
		if divide(mux("home"), mux("partner")).ServeHTTP(w, r); w.Header().Get("Served") != c.want {
			t.Errorf("a %s naming %q was served by %q", c.role, c.header, w.Header().Get("Served"))
		}
	}
}

func TestAMachinesOwnNameIsReachableFromOthers(t *testing.T) {
	hosts := func(name string) ([]net.IP, error) {
		return []net.IP{net.ParseIP(map[string]string{"own.example": "127.0.1.1", "localhost": "127.0.0.1", "real.example": "192.0.2.7"}[name])}, nil
	}
	for address, want := range map[string]string{
		"own.example:7401": ":7401", "localhost:7400": "localhost:7400", "127.0.0.1:7400": "127.0.0.1:7400", "real.example:7401": "real.example:7401", "": "",
	} {
		if got := reachableBy(hosts, address); got != want {
			t.Errorf("%q is served at %q, want %q", address, got, want)
		}
	}
}
