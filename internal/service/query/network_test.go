package query_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/store"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
	"example.org/entente/internal/tool/admin"
)

// A network is five real stores in simulated time, so that every answer is joined from several.
type network struct {
	*testing.T
	founded *admin.Network
	net     *memnet.Net
	stores  [5]machine
	seq     uint64
	era     record.Era // the first
}

type machine struct {
	*node.Node
	disk *memdisk.Disk
	stop func()
}

func storeName(i int) string { return fmt.Sprint("store-", i) }

func withNetwork(t *testing.T, test func(n *network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t, net: memnet.New(1, func(string, string) memnet.Path { return memnet.Path{Delay: 200 * time.Microsecond} })}
		var specs []admin.Spec
		for i := range n.stores {
			specs = append(specs, admin.Spec{Name: storeName(i), Role: trust.RoleStore, Address: storeName(i) + ":1", URL: "https://" + storeName(i) + ":2"})
		}
		n.founded = must(admin.New("norvale", 3, specs...))(n)
		n.check(admin.Agree(nil, n.founded))
		defer func() {
			for _, m := range n.stores {
				if m.stop != nil {
					m.stop()
				}
			}
			n.net.Wait()
			time.Sleep(time.Minute) // for calls that outlive their callers
		}()
		for i := range n.stores {
			n.stores[i].disk = memdisk.New(1, time.Millisecond)
			n.check(store.Provision(n.stores[i].disk.Mount()))
			n.start(i)
		}
		n.awaitReady()
		n.era = must(n.stores[0].Store.Keeper.Now(t.Context()))(n).Era
		test(n)
	})
}

func (n *network) start(i int) {
	m, files := &n.stores[i], n.founded.Nodes[storeName(i)]
	h := n.net.Start(storeName(i), files.Identity.Proof.Peer())
	running := must(node.New(node.Config{
		Identity: files.Identity, Documents: files.Documents, Transport: h, Log: slog.New(slog.DiscardHandler),
		Clock: host.SystemClock(), Disk: m.disk.Mount(),
	}))(n)
	h.Serve("1", running.Home)
	ctx, cancel := context.WithCancel(n.Context())
	ended := make(chan error, 1)
	go func() { ended <- running.Run(ctx) }()
	m.Node, m.stop = running, func() {
		h.Kill()
		cancel()
		if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
			n.Errorf("%s ended with %v", storeName(i), err)
		}
		m.disk.Unmount()
		m.stop = nil
	}
}

func (n *network) awaitReady() {
	for began := time.Now(); slices.ContainsFunc(n.stores[:], func(m machine) bool { return !m.Store.Ready() }); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			n.Fatal("the stores are not ready")
		}
	}
}

func (n *network) check(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func must[T any](v T, err error) func(*network) T {
	return func(n *network) T {
		n.Helper()
		n.check(err)
		return v
	}
}

func (n *network) reader(i int) *query.Reader { return query.New(n.stores[i].Store) }

// report returns a status report whose time overlaps that of every other.
func (n *network) report(source string, grade int, thing, value string) record.Record {
	n.seq++
	return record.Record{
		Thing: thing, Attribute: "status", Seq: n.seq, Value: record.TextValue(value), ObservedAt: record.NoReading,
		Teller: record.Intern("norvale", source, "b1", source+"-authority", treaty.ExampleLevel("norvale", grade)),
		Stamp:  record.Stamp{Era: n.era, Latest: 4},
	}
}

func (n *network) save(records ...record.Record) {
	n.Helper()
	for _, err := range n.stores[0].Store.Save(n.Context(), records) {
		n.check(err)
	}
}

// populate reports on things numbered from 0, each a little east of the last.
// Every third is contested.
func (n *network) populate(things int) {
	var records []record.Record
	for i := range things {
		r := n.report("crew", 2, thingName(i), "open")
		r.Extra = &record.Extra{Location: fmt.Sprintf(`{"type":"Point","coordinates":[%g,%d]}`, float64(i+1)/100, i%60)}
		if records = append(records, r); i%3 == 0 {
			records = append(records, n.report("police", 3, r.Thing, "closed"))
		}
	}
	n.save(records...)
}

func thingName(i int) string { return fmt.Sprintf("%s/%04d", [...]string{"bridge", "road"}[i%2], i) }

func (n *network) export(i int) map[answer.Key]answer.Summary {
	all := map[answer.Key]answer.Summary{}
	n.check(n.reader(i).Export(n.Context(), query.ExportRequest{Shareable: true}, func(answer.Freshness, []string) {}, func(facts []answer.Summary) error {
		for _, f := range facts {
			if _, twice := all[f.Key]; twice {
				n.Errorf("%v is exported twice", f.Key)
			}
			all[f.Key] = f
		}
		return nil
	}))
	return all
}

// lenientDraft returns a treaty under which populate's police outweigh its crews.
func (n *network) lenientDraft() []byte {
	return []byte(strings.NewReplacer(
		`{ name = "officer", class = "professional" }`, `{ name = "officer", class = "authoritative" }`,
	).Replace(string(must(n.founded.Draft())(n))))
}

func (n *network) adopt(text []byte) {
	n.check(n.founded.Sign(text))
	n.check(n.stores[0].Board.Publish(n.Context(), n.founded.State.Documents()...))
}
