package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/backup"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/tool/admin"
)

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("no network")
}

// A target is the only store of a network. It holds a shareable and a home-only
// report, and its partner has sealed exactly one block.
type target struct {
	*Store
	partnerCalls *http.ServeMux
	own, secret  frontier.Span
	genuine      block.Block
}

const secretValue = "for home only"

func newTarget(f *testing.F) *target {
	must := func(err error) {
		if f.Helper(); err != nil {
			f.Fatal(err)
		}
	}
	var networks [2]*admin.Network
	for i, name := range []string{"norvale", "tessaly"} {
		var err error
		networks[i], err = admin.New(name, 3, admin.Spec{Name: "s", Role: trust.RoleStore, Address: "s:1", URL: "https://s:2"})
		must(err)
	}
	must(admin.Agree(nil, networks[:]...))
	c := Config{Identity: networks[0].Nodes["s"].Identity, Disk: host.Watch(memdisk.New(1, 0).Mount()), Transport: noNetwork{}, Log: slog.New(slog.DiscardHandler)}
	must(Provision(c.Disk))
	c.Routes = route.New(c.Transport, c.Log)
	var err error
	c.Board, err = gossip.Open(gossip.Config{Identity: c.Identity, Documents: networks[0].State.Documents(), Disk: c.Disk, Transport: c.Transport, Log: c.Log})
	must(err)
	c.Keeper, err = timekeeper.New(timekeeper.Config{
		Identity: c.Identity, Clock: host.SystemClock(), Disk: c.Disk, Transport: c.Transport, Board: c.Board, Routes: c.Routes, Log: c.Log,
	})
	must(err)
	t := &target{partnerCalls: http.NewServeMux()}
	t.Store, err = Open(c)
	must(err)
	t.Register(http.NewServeMux(), t.partnerCalls)
	var wg sync.WaitGroup
	ctx := f.Context() // which may not be asked for once fuzzing has begun
	wg.Go(func() { c.Keeper.Run(ctx) })
	wg.Go(func() { _ = t.Run(ctx) })
	f.Cleanup(wg.Wait)

	report := func(network, value string) record.Record {
		return record.Record{
			Thing: "road/1", Attribute: "status", Seq: 1, Value: record.TextValue(value), HomeOnly: value == secretValue,
			Teller: record.Intern(network, "crew", "1", "roads", "crew"), Stamp: record.Stamp{Era: 1, Earliest: record.NoEarliest},
		}
	}
	must(errors.Join(t.Save(f.Context(), []record.Record{report(t.home, "open"), report(t.home, secretValue)})...))
	spans := t.ledger.Frontier(record.PartitionOf("road/1")).Minus(nil)
	t.own, t.secret = spans[0], spans[1]
	theirs := t.own
	theirs.Log.Origin, theirs.Log.Life = "tessaly", 1
	set := block.Sort(theirs, []record.Record{report("tessaly", "closed")})
	t.genuine = set.Pack()
	t.genuine.Seal = set.Sign(networks[1].Nodes["s"].Identity)
	return t
}

// unharmed checks that the store holds nothing that was not sealed for it.
func (t *target) unharmed(test *testing.T) {
	for _, p := range record.AllPartitions() {
		for _, span := range t.ledger.Frontier(p).Minus(nil) {
			if span != t.own && span != t.secret && span != t.genuine.Span {
				test.Fatalf("the store now holds %s", span)
			}
		}
	}
	history, err := t.ledger.History("road/1")
	for _, r := range history {
		if r.Teller.Network != t.home && r.Value.Text != "closed" {
			test.Fatalf("the store now holds %+v", r)
		}
	}
	if err != nil || len(history) > 3 {
		test.Fatalf("%d reports, %v", len(history), err)
	}
}

// hangingUp is a caller that leaves after the first bytes of an answer.
type hangingUp struct {
	*httptest.ResponseRecorder
	leave context.CancelFunc
}

func (h hangingUp) Write(p []byte) (int, error) {
	h.leave()
	return h.ResponseRecorder.Write(p)
}

// FuzzPartnerCalls makes each call that a partner may, with any request.
func FuzzPartnerCalls(f *testing.F) {
	t := newTarget(f)
	calls := []string{string(fetch.CallWatch), string(fetch.Call), string(fetch.CallSeal), string(catalog.Call), string(fetch.CallSummary),
		"store/inventories", "store/log-hashes"}
	for _, span := range []frontier.Span{t.own, t.secret} {
		for i, req := range []any{
			watch.Request{Holding: watch.HoldingOf(t.ledger, []record.Partition{span.Log.Partition}, isShared), Relay: []string{"ostia"}, Room: watch.MostRoom, Challenge: attest.NewChallenge().Bytes(), Digests: true, Shortfalls: true},
			fetch.Request{Spans: []frontier.Span{span}, Resume: map[uint64]int{1: 1}},
			fetch.SealRequest{Spans: []frontier.Span{span}, Hops: 1},
			catalog.Request{Subject: inventory.Subject{Network: t.home, Scope: inventory.Scope(span.Log.Lane)}},
			fetch.Request{Pieces: []summarysync.Request{{
				Scope: summarysync.Opening(summarysync.Key{Origin: t.home, Partition: span.Log.Partition}, nil, []frontier.Span{span}), Tiers: summarysync.All, Most: 1 << 20,
			}}},
			[]catalog.Request{{Subject: inventory.Subject{Network: t.home, Scope: inventory.Scope(span.Log.Lane)}}},
			span.Log,
		} {
			f.Add(uint8(i), wire.MustMarshal(req))
		}
	}
	f.Fuzz(func(test *testing.T, call uint8, body []byte) {
		ctx, leave := context.WithTimeout(rpc.WithCaller(test.Context(), rpc.Peer{Network: "tessaly"}), 10*time.Second)
		defer leave()
		w := hangingUp{httptest.NewRecorder(), leave}
		defer func() {
			if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // as net/http does
				panic(cause)
			}
			if bytes.Contains(w.Body.Bytes(), []byte(secretValue)) {
				test.Fatal("a home-only report was sent")
			}
			t.unharmed(test)
		}()
		path := rpc.Version + calls[int(call)%len(calls)]
		t.partnerCalls.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(body)))
	})
}

// FuzzPartnerAnswers takes any bytes as a fetched block and as an archive's entry.
func FuzzPartnerAnswers(f *testing.F) {
	t := newTarget(f)
	var fetched bytes.Buffer
	header := fetch.Header{Block: t.genuine, Size: len(t.genuine.Body)}
	header.Block.Body = nil
	_ = rpc.Send(&fetched, header)
	f.Add(append(fetched.Bytes(), t.genuine.Body...))
	f.Add(wire.MustMarshal(archive.Entry{Block: &t.genuine}))
	f.Add(wire.MustMarshal(archive.Entry{Inventory: inventory.Sign(t.Identity, catalog.SharedOf("tessaly"), 1, 1, []frontier.Span{t.own})}))
	from := rpc.Endpoint{Transport: noNetwork{}, URL: "https://gateway"}
	f.Fuzz(func(test *testing.T, message []byte) {
		if blocks, err := t.fetcher.ReadBlocks(bytes.NewReader(message), []frontier.Span{t.genuine.Span}, nil); err == nil {
			_ = t.verifier.Admit("tessaly", from, blocks, func() {})
		}
		if e := (archive.Entry{}); wire.Unmarshal(message, &e) == nil {
			var file bytes.Buffer
			w, _ := archive.NewWriter(&file, archive.Label{Network: "tessaly", For: t.home}, t.Identity, []trust.PublicKey{t.Identity.PublicKey()})
			_, _ = w.Write(e), w.Close()
			if _, err := t.backups().Load(test.Context(), &file, backup.Loading{Carried: true}); err != nil {
				test.Fatal(err)
			}
		}
		t.unharmed(test)
	})
}

func (t *target) backups() *backup.Service {
	return backup.New(backup.Config{
		Identity: t.Identity, Board: t.Board, Keeper: t.Keeper, Routes: t.Routes, Log: t.Log,
		Peers: t.peers, Catalog: t.catalog, Leaving: t.leaving, Store: ArchivesOf(t.Store),
	})
}
