package sim

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/storage/picture"
)

// A forgery is an origin's records with other values. It passes for a store's logs.
type forgery struct {
	records atomic.Pointer[[]record.Record]
	told    atomic.Int64
}

func (f *forgery) turn(records []record.Record, to record.Value) {
	for i := range records {
		records[i].Value = to
	}
	slices.SortFunc(records, func(a, b record.Record) int { return record.Compare(&a, &b) })
	f.records.Store(&records)
}

func (f *forgery) of(p record.Partition) (set block.Set) {
	set.Records = slices.DeleteFunc(slices.Clone(*f.records.Load()), func(r record.Record) bool { return record.PartitionOf(r.Thing) != p })
	return set
}

func (*forgery) Frontier(record.Partition) frontier.Frontier { return nil }

func (f *forgery) Replay(span frontier.Span, yield func(frontier.Span, picture.Things) error) error {
	set := f.of(span.Log.Partition)
	return yield(span, func(each func([]record.Record) bool) error { set.Each(each); return nil })
}

// itself lets a meddler pass a call on to the store.
func itself(n *node.Node) rpc.Endpoint {
	return rpc.Endpoint{URL: "https://store", Transport: homeCall{n.Home}}
}

type homeCall struct{ http.Handler }

func (h homeCall) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w.Result(), nil
}

// summarise has a store sign summaries of the forgery, and send its true history. It spells the calls as internal/federation/summarysync/README.md does.
func (f *forgery) summarise(m *machine, n *node.Node) http.Handler {
	type (
		request struct {
			Spans  []frontier.Span
			Resume map[uint64]int        `cbor:",omitempty"`
			Pieces []summarysync.Request `cbor:",omitempty"`
		}
		extent struct {
			_            struct{} `cbor:",toarray"`
			Size, Offset int
			Hash         uint64
		}
		header struct {
			_        struct{} `cbor:",toarray"`
			Declined string
			Signed   summarysync.Signed
			Extent   extent
		}
	)
	mux, author := http.NewServeMux(), summarysync.Author{Picture: picture.Open(picture.Config{Logs: f}, n.Store.Policy()), Signer: m.identity}
	mux.Handle("/", n.Home)
	serve := func(ctx context.Context, req request, w io.Writer) error {
		if len(req.Pieces) == 0 {
			truth, err := rpc.Stream[request](route.UrgentCall).Open(ctx, itself(n), req)
			if err == nil {
				_, err = io.Copy(w, truth)
			}
			return err
		}
		for i := range req.Pieces {
			req.Pieces[i].Most = summarysync.MostBody
			signed, err := author.Make(n.Store.Policy(), &req.Pieces[i])
			if err != nil {
				return err
			}
			body := signed.Body
			signed.Body = nil
			if err := rpc.Send(w, header{Signed: signed, Extent: extent{Size: len(body), Hash: xxh3.Hash(body)}}); err != nil {
				return err
			}
			if _, err := w.Write(body); err != nil {
				return err
			}
			f.told.Add(1)
		}
		return nil
	}
	rpc.Stream[request](route.UrgentCall).Handle(mux, serve)
	rpc.Stream[request](route.SummaryCall).Handle(mux, serve)
	return mux
}
