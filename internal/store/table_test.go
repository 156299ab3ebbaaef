package store_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/recode"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// fleetReports is how many reports a fleet makes, for each store.
const fleetReports = 24_000

// fleetApart boots two networks with a thin link that is cut. The first then hears a fleet that uploads in batches.
func (w *world) fleetApart(stores int, before func(origin *network)) (origin, importer *network) {
	w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: int64(stores) << 11, Fair: true}
	importer, origin = w.found("norvale", stores), w.found("tessaly", stores)
	if w.link(importer, origin); before != nil {
		before(origin)
	}
	w.boot()
	w.await(time.Minute, importer.imported(origin, time.Time{}))
	w.cut(origin, importer, memnet.Reset)
	random := rand.New(rand.NewPCG(1, 1))
	var records []record.Record
	for source := range 8 {
		r := origin.report(fmt.Sprint("crew-", source), source%4, "", "open")
		r.Stamp.Earliest -= 1 << 20
		for n := range uint64(stores * fleetReports / 8) {
			if n%50 == 0 {
				r.Stamp.Earliest += random.Int32N(2000)
				r.Stamp.Latest = r.Stamp.Earliest + random.Int32N(2000)
			}
			r.Thing, r.Seq, r.ObservedAt = fmt.Sprint("road/", random.IntN(5*stores)), n+1, r.ObservedAt+random.Int64N(1<<24)
			records = append(records, r)
		}
	}
	for some := range slices.Chunk(records, 10_000) {
		origin.save(some...)
	}
	time.Sleep(10 * time.Second) // or the reports would be news
	return origin, importer
}

func (n *network) recoded() (records int64) {
	for _, m := range n.stores {
		records += m.Store.Stats().Recoded
	}
	return records
}

func TestHistoryCrossesASlowLinkRecoded(t *testing.T) {
	for _, stores := range []int{3, 5} {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			inWorld(t, func(w *world) {
				origin, n := w.fleetApart(stores, nil)
				before, start := w.net.Bytes(origin.gateway.name, n.gateway.name), time.Now()
				w.cut(origin, n, memnet.Whole)
				n.merges(origin, 5*time.Minute)
				bytes := w.net.Bytes(origin.gateway.name, n.gateway.name) - before
				if w.Logf("%d records recoded, %d bytes in %s", n.recoded(), bytes, time.Since(start)); n.recoded() < int64(stores*fleetReports/2) {
					w.Error("most records crossed as they are stored")
				}
			})
		})
	}
}

func TestAFastLinkCarriesNoTable(t *testing.T) {
	inWorld(t, func(w *world) {
		origin, n := w.fleetApart(3, nil)
		w.net.Set(origin.gateway.name, n.gateway.name, memnet.Path{Delay: 25 * time.Millisecond, BytesPerSecond: 1 << 20})
		w.cut(origin, n, memnet.Whole)
		if n.merges(origin, time.Minute); n.recoded() > 0 {
			w.Errorf("%d records were recoded", n.recoded())
		}
	})
}

func TestRecodingSurvives(t *testing.T) {
	restart := func(n *network, stores ...*machine) {
		for _, m := range stores {
			m.stop()
		}
		time.Sleep(3 * time.Second)
		for _, m := range stores {
			n.launch(m, n.operator.State.Documents())
		}
	}
	for name, harm := range map[string]func(origin, n *network){
		"the loss of every copy of the table": func(origin, _ *network) { restart(origin, origin.stores...) },
		"the death of the table's maker":      func(origin, _ *network) { restart(origin, origin.stores[0]) },
		"the death of the store that orders":  func(_, n *network) { restart(n, n.stores[0]) },
		"a flapping link": func(origin, n *network) {
			for range 20 {
				n.cut(origin, n, memnet.Reset)
				time.Sleep(time.Second)
				n.cut(origin, n, memnet.Whole)
				time.Sleep(6 * time.Second)
			}
		},
	} {
		for _, after := range []time.Duration{8 * time.Second, 25 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				inWorld(t, func(w *world) {
					origin, n := w.fleetApart(3, nil)
					w.cut(origin, n, memnet.Whole)
					time.Sleep(after)
					start := time.Now()
					harm(origin, n)
					n.merges(origin, 5*time.Minute)
					if w.Logf("%d records recoded, %s", n.recoded(), time.Since(start)); n.recoded() == 0 {
						w.Error("nothing was recoded")
					}
				})
			})
		}
	}
}

// The partner names a table that its importer can read, but sends no block that can be restored with it.
func TestAWrongTableCostsOnlyTime(t *testing.T) {
	table, packed := recode.NewBuilder("tessaly", 1<<20).Finish(nil)
	name := tables.Name{Hash: xxh3.Hash(packed), Size: len(packed)}
	for kind, body := range map[string]func(n *network, b block.Block) []byte{
		"noise": func(*network, block.Block) []byte { return append(table.Encode(nil)[:1], "noise"...) },
		"other records": func(n *network, b block.Block) []byte {
			set, err := b.Open()
			n.must(err)
			set.Records[len(set.Records)-1].Seq++
			return table.Encode(set.Records)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var spoilt atomic.Int64
				origin, n := w.fleetApart(3, func(origin *network) {
					calls := http.NewServeMux()
					store.CallMakeTable.Handle(calls, func(_ context.Context, _ store.TableRequest, w io.Writer) error {
						return rpc.Send(w, store.TableNews{Name: name})
					})
					fetch := func(ctx context.Context, req store.FetchRequest, w io.Writer) error {
						s := origin.stores[0].Store
						if len(req.TableParts) > 0 {
							_, err := w.Write(packed)
							return err
						} else if req.Table == nil {
							return s.ServePartnerFetch(ctx, req, w)
						}
						blocks, err := s.Export(req.Spans[0])
						if err != nil {
							return err
						}
						spoilt.Add(1)
						blocks[0].Body = body(origin, blocks[0])
						return sendBlock(w, blocks[0])
					}
					store.CallFetch.Handle(calls, fetch)
					store.CallFetchSummary.Handle(calls, fetch)
					origin.intercept(calls)
				})
				w.cut(origin, n, memnet.Whole)
				if n.merges(origin, 10*time.Minute); spoilt.Load() == 0 {
					w.Error("the table was never used")
				}
			})
		})
	}
}
