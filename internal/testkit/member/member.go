// Package member makes members of a treaty that have keys, documents, a clock and logs, but no store.
// It is for testing the parts of a store alone.
package member

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/tool/admin"
)

// A Member is the only node of one network.
type Member struct {
	Identity *trust.Identity
	Board    *gossip.Board
	Routes   *route.Table
	Keeper   *timekeeper.Keeper
	Ledger   *logstore.Ledger
	Fetcher  *fetch.Client
	Verifier *verify.Verifier // which stores into Ledger
}

// Unreachable is a transport by which every call fails.
type Unreachable struct{}

// RoundTrip implements http.RoundTripper.
func (Unreachable) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("no network")
}

// Pair returns two members of one treaty.
func Pair(tb testing.TB) (norvale, tessaly *Member) {
	tb.Helper()
	var networks [2]*admin.Network
	for i, name := range []string{"norvale", "tessaly"} {
		var err error
		networks[i], err = admin.New(name, 3, admin.Spec{Name: "s", Role: trust.RoleStore, Address: "s:1", URL: "https://s:2"})
		must(tb, err)
	}
	must(tb, admin.Agree(nil, networks[:]...))
	return open(tb, networks[0]), open(tb, networks[1])
}

func must(tb testing.TB, err error) {
	if tb.Helper(); err != nil {
		tb.Fatal(err)
	}
}

func open(tb testing.TB, n *admin.Network) *Member {
	ctx, disk, log := tb.Context(), memdisk.New(1, 0).Mount(), slog.New(slog.DiscardHandler)
	m := &Member{Identity: n.Nodes["s"].Identity, Routes: route.New(Unreachable{}, log)}
	var err error
	m.Board, err = gossip.Open(gossip.Config{Identity: m.Identity, Documents: n.State.Documents(), Disk: disk, Transport: Unreachable{}, Log: log})
	must(tb, err)
	m.Keeper, err = timekeeper.New(timekeeper.Config{Identity: m.Identity, Clock: host.SystemClock(), Disk: disk, Transport: Unreachable{}, Board: m.Board, Routes: m.Routes, Log: log})
	must(tb, err)
	core, forSpan := func(frontier.Lane) func() { return func() {} }, func(frontier.Span) func() { return func() {} }
	must(tb, logstore.Create(disk, nil))
	m.Ledger, _, err = logstore.Open(logstore.Config{Home: m.Identity.Network, Life: 1, Disk: disk, Signer: m.Identity, Workers: 1, Busy: core})
	must(tb, err)
	var wg sync.WaitGroup
	wg.Go(func() { m.Keeper.Run(ctx) })
	tb.Cleanup(func() { wg.Wait(); m.Ledger.Close() })
	open := func(string) error { return nil }
	m.Fetcher = fetch.NewClient(m.Board, m.Routes, nil)
	m.Verifier = verify.New(ctx, verify.Config{
		Identity: m.Identity, Board: m.Board, Keeper: m.Keeper, Ledger: m.Ledger, Fetcher: m.Fetcher, Log: log,
		Core: core, CoreFor: forSpan, Arriving: forSpan, LinkOpen: open, AccountOpen: open,
		CheckReturned: func(string, *block.Block) error { return nil }, CheckUnvouched: func(*block.Block) {},
		IndexNames: func(context.Context, []string) error { return nil },
		Put:        func(c verify.Consignment, _ *sync.WaitGroup) error { return m.Ledger.Put(c.Blocks...) },
		Fault:      func(string, error) {},
		Publish:    func(context.Context, metadata.Document) error { return nil },
	})
	return m
}

// Thing is what every Block is about.
const Thing = "road/1"

// Block returns a sealed block at some positions of one of the member's logs. Its reports all give one value.
func (m *Member) Block(lane frontier.Lane, at frontier.Range, value string) block.Block {
	var records []record.Record
	for seq := at.From; seq < at.To; seq++ {
		records = append(records, record.Record{
			Thing: Thing, Attribute: "status", Seq: seq + 1, Value: record.TextValue(value), HomeOnly: !lane.Shared(),
			Teller: record.Intern(m.Identity.Network, "crew", "1", "roads", "crew"), Stamp: record.Stamp{Era: 1, Earliest: record.NoEarliest},
		})
	}
	log := frontier.Log{Origin: m.Identity.Network, Life: 1, Partition: record.PartitionOf(Thing), Lane: lane}
	set := block.Sort(frontier.Span{Log: log, Range: at}, records)
	b := set.Pack()
	b.Seal = set.Sign(m.Identity)
	return b
}

// Held returns the spans that the member holds.
func (m *Member) Held() []frontier.Span { return m.Ledger.Frontier(record.PartitionOf(Thing)).Spans() }
