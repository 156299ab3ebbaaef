package writes

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/memnet"
)

// A mesh is many routers, whose writers only note their rows.
type mesh struct {
	*memnet.Net
	routers []*Router
	hosts   []*memnet.Host
	written sync.Map // a row's Seq
	called  sync.Map // [2]string, from and to
}

// doomed is the partition that every writer fails.
const doomed = 7

func inMesh(t *testing.T, seed uint64, stores int, story func(*testing.T, *mesh)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		n, m := &mesh{Net: memnet.New(seed, func(_, _ string) memnet.Path { return memnet.Path{Delay: time.Millisecond} })}, new(placement.Map)
		for p := range m.Partitions {
			m.Partitions[p] = []string{fmt.Sprint(p % stores), fmt.Sprint((p + 11) % stores), fmt.Sprint((p + 22) % stores)}
		}
		for i := range stores {
			name, mux := fmt.Sprint(i), http.NewServeMux()
			h, r := n.Start(name, rpc.Peer{Node: name, Role: trust.RoleStore}), new(Router)
			r.Config = Config{Home: "norvale", Write: n.write, Peers: &peers.Table{Config: peers.Config{
				Self: name, Context: ctx, Layout: func() peers.Layout { return peers.Layout{Now: m} },
				Endpoint: func(to string) rpc.Endpoint { return rpc.At(h, to, to+":1") }, WriteInterval: r.Interval, Ejected: r.Eject,
			}}}
			r.Register(mux)
			r.Peers.Register(mux)
			h.Serve("1", http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
				n.called.Store([2]string{rpc.Caller(req.Context()).Node, name}, true)
				mux.ServeHTTP(w, req)
			}))
			n.routers, n.hosts, m.Stores = append(n.routers, r), append(n.hosts, h), append(m.Stores, placement.Node{Name: name})
		}
		story(t, n)
		stop()
		for _, h := range n.hosts {
			h.Kill()
			h.Pause(false)
		}
		time.Sleep(time.Minute)
	})
}

func (n *mesh) write(rows []*Row, _ bool) (failed []record.Partition, why error) {
	for _, row := range rows {
		if row.Flags |= Referred; row.Partition == doomed {
			failed, why = []record.Partition{doomed}, rpc.ErrUnavailable
		} else {
			row.Stamp.Era++
			n.written.Store(row.Seq, true)
		}
	}
	return failed, why
}

// upload sends rows from each of some stores at once, and checks that all are written that can be.
func (n *mesh) upload(t *testing.T, from []int, each int) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, i := range from {
		all.Go(func() {
			records := make([]record.Record, each)
			for j := range records {
				records[j] = record.Record{Teller: record.Intern("norvale", "crew", "b1", "a", "l"), Seq: uint64(i*each + j), Thing: fmt.Sprint("road/", i*each+j), Attribute: "status", Value: record.TextValue("open")}
			}
			rows := RowsOf(records)
			errs := n.routers[i].Send(t.Context(), rows)
			for j, row := range rows {
				_, written := n.written.Load(row.Seq)
				saved := errs == nil || errs[j] == nil
				if want := row.Partition != doomed; saved != want || written != want || row.Flags.Has(Referred) != want || (row.Stamp.Era == 1) != want {
					t.Errorf("a row of partition %d from store %d: saved %t, written %t, %+v", row.Partition, i, saved, written, row)
					return
				}
			}
		})
	}
}

func TestEachOfManyStoresCallsOnlyItsRowAndColumn(t *testing.T) {
	t.Parallel()
	inMesh(t, 1, 100, func(t *testing.T, n *mesh) {
		n.upload(t, rand.Perm(100), 300)
		pairs := 0
		for range n.called.Range {
			pairs++
		}
		if pairs > 100*(2*9+3) { // and the replicas of the doomed partition
			t.Errorf("%d pairs of stores spoke", pairs)
		}
	})
}

func TestNoUploadNeedsItsForwarders(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		stores := 32 + r.IntN(20)
		inMesh(t, seed, stores, func(t *testing.T, n *mesh) {
			// Two stores are ill, so each partition has a replica that is well. The second can be called, but calls only the senders.
			order := r.Perm(stores)
			senders, ill := order[2:14], n.hosts[order[0]]
			time.AfterFunc(time.Duration(r.IntN(8))*time.Millisecond, []func(){ill.Kill, func() { ill.Pause(true) }}[r.IntN(2)])
			cut := []memnet.Cut{memnet.Silent, memnet.Reset}[r.IntN(2)]
			for i := range stores {
				if !slices.Contains(senders, i) {
					n.Cut(fmt.Sprint(order[1]), fmt.Sprint(i), cut)
				}
			}
			n.upload(t, senders, []int{20, 200}[r.IntN(2)])
		})
	}
}
