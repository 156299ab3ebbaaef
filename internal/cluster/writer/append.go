package writer

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

type appendRequest struct {
	_      struct{} `cbor:",toarray"`
	From   string   // see Replica.CheckEnds
	Map    placement.ID
	Mark   quorum.Mark
	Batch  wire.Shared
	Writer frontier.Life // for which the receipt has sums
	Upload bool
}

// A lastAppend is when a writer last sent this store records.
type lastAppend struct {
	life frontier.Life
	at   time.Time
}

// A link is what passes between this store and one replica.
type link struct {
	calls      atomic.Int32 // in flight to it
	lastAppend atomic.Pointer[lastAppend]
}

func (w *Writer) linkTo(name string) *link {
	known, ok := w.links.Load(name)
	if !ok {
		known, _ = w.links.LoadOrStore(name, new(link))
	}
	return known.(*link)
}

// Sending reports whether the writer of a log has lately sent this store an append.
func (w *Writer) Sending(l peers.Layout, log frontier.Log, lately time.Duration) bool {
	return slices.ContainsFunc(l.Now.Replicas(log.Partition), func(name string) bool {
		last := w.linkTo(name).lastAppend.Load()
		return last != nil && last.life == log.Life && time.Since(last.at) < lately
	})
}

const callAppend rpc.Method[appendRequest, summedReceipt] = "store/append"

func (w *Writer) sendBatch(p *peers.Peer, l peers.Layout, batch logstore.Batch, writer frontier.Life, upload bool) (r summedReceipt, _ error) {
	defer func() { w.rest.hear(p, r.Rest) }()
	if p.Self() {
		w.linkTo(p.Name).lastAppend.Store(&lastAppend{writer, time.Now()})
		return w.acceptBatch(l.ID(), batch, writer, upload)
	}
	return callReplica(w, p, (*peers.Peer).Dead, callAppend, nil, appendRequest{From: w.Replica.Address(), Map: l.ID(), Mark: w.Replica.Mark(), Batch: batch.Bytes, Writer: writer, Upload: upload})
}

// callReplica asks for a receipt. Calls to a peer that has stopped would pile up, so it gets few. It repairs itself when it is back.
func callReplica[Req any](w *Writer, p *peers.Peer, giveUp peers.GiveUp,
	method rpc.Method[Req, summedReceipt], serve func(context.Context, Req) (summedReceipt, error), req Req,
) (summedReceipt, error) {
	const pileLimit = 64
	calls := &w.linkTo(p.Name).calls
	defer calls.Add(-1)
	if n := calls.Add(1); p.Stalled() || n > pileLimit && p.Suspect() {
		return summedReceipt{}, peers.ErrNoMajority
	}
	return quorum.Promptly(w.Peers.Context, func(ctx context.Context) (summedReceipt, error) {
		return peers.Ask(ctx, p, giveUp, method, serve, req)
	})
}

func (w *Writer) serveAppend(ctx context.Context, req appendRequest) (summedReceipt, error) {
	batch, err := logstore.ReadBatch(w.Ledger.Home, req.Batch)
	if err != nil {
		return summedReceipt{}, err
	}
	if err := w.Replica.CheckEnds(ctx, req.From); err != nil {
		return summedReceipt{}, err
	}
	caller := rpc.Caller(ctx).Node
	w.linkTo(caller).lastAppend.Store(&lastAppend{req.Writer, time.Now()})
	w.Quorum.Heard(caller, req.Mark)
	if req.Map > w.Peers.Layout().ID() {
		w.Replica.CatchUpMap(ctx, caller)
	}
	receipt, err := w.acceptBatch(req.Map, batch, req.Writer, req.Upload)
	if err == nil { // last, since a replica may begin to count during the append
		err = w.unlessOutcastIn(batch.Spans)
	}
	return receipt, err
}

func (w *Writer) acceptBatch(under placement.ID, batch logstore.Batch, writer frontier.Life, upload bool) (summedReceipt, error) {
	thingOf := func(i int) string { return batch.Records[i].Thing }
	if err := cmp.Or(w.checkTail(2*writerTailLimit), w.checkMemory(len(batch.Records), thingOf)); err != nil {
		return summedReceipt{}, err
	}
	w.Replica.Appending(batch.Records)
	defer w.Peers.Appends.Begin()()
	r, err := acceptAndSum(w, under, batch.Spans, writer, func() error { return w.Ledger.Append(batch) })
	if err == nil && upload {
		r.Rest = w.Replica.Uploaded(len(batch.Records))
	}
	return r, err
}
