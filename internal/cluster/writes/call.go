package writes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
)

type writeRequest struct {
	_      struct{} `cbor:",toarray"`
	Rows   Packed
	Brief  bool
	Onward bool
}

type writeReply struct {
	_          struct{}             `cbor:",toarray"`
	Flags      []byte               // of each row
	Stamps     map[int]record.Stamp // those that the writer changed, by row
	Failed     []record.Partition
	Why        string
	Overloaded bool
}

const callWrite rpc.Method[writeRequest, writeReply] = "store/write"

// writeTimeout is long, because a writer that answers pings is still at work on the
// call. Another would append the same records to the same replicas a second time.
const writeTimeout = 25 * time.Second

// Register lets other stores send this one their rows.
func (r *Router) Register(home *http.ServeMux) { callWrite.Handle(home, peers.FromStore(r.serve)) }

// call has the outbox's writer deal with some rows.
func (o *outbox) call(rows []*Row) writeOutcome {
	if o.to.Self() {
		failed, err := o.router.Write(rows, o.brief)
		return writeOutcome{failed, err}
	}
	ctx, cancel := context.WithTimeout(o.router.Peers.Context, writeTimeout)
	defer cancel()
	reply, err := peers.Ask(ctx, o.to, (*peers.Peer).Dead, callWrite, nil, writeRequest{Rows: Pack(rows), Brief: o.brief, Onward: o.onward})
	if err != nil || len(reply.Flags) != len(rows) {
		return writeOutcome{err: cmp.Or(err, record.ErrBadRow)}
	}
	for i, row := range rows {
		row.Flags = Flags(reply.Flags[i])
		if stamp, changed := reply.Stamps[i]; changed {
			row.Stamp = stamp
		}
	}
	switch {
	case len(reply.Failed) == 0:
		return writeOutcome{}
	case reply.Overloaded:
		return writeOutcome{reply.Failed, fmt.Errorf("%w: %s", rpc.ErrOverloaded, reply.Why)}
	default:
		return writeOutcome{reply.Failed, fmt.Errorf("%s: %s", o.to.Name, reply.Why)}
	}
}

func (r *Router) serve(ctx context.Context, req writeRequest) (writeReply, error) {
	rows, err := req.Rows.Unpack(r.Home)
	if err != nil {
		return writeReply{}, err
	}
	sent := make([]record.Stamp, len(rows))
	for i, row := range rows {
		sent[i] = row.Stamp
	}
	var failed []record.Partition
	var why error
	if req.Onward {
		failed, why = r.sendOn(ctx, rows)
	} else {
		failed, why = r.writeTogether(rows, req.Brief).among(rows)
	}
	reply := writeReply{Flags: make([]byte, len(rows)), Stamps: map[int]record.Stamp{}, Failed: failed}
	for i, row := range rows {
		if reply.Flags[i] = byte(row.Flags); row.Stamp != sent[i] {
			reply.Stamps[i] = row.Stamp
		}
	}
	if why != nil {
		reply.Why, reply.Overloaded = why.Error(), errors.Is(why, rpc.ErrOverloaded)
	}
	return reply, nil
}

// writeTogether joins what other stores have sent, or each of their small calls would cost a sync and a call to every replica.
func (r *Router) writeTogether(rows []*Row, brief bool) writeOutcome {
	own := r.outbox(r.Peers.Get(r.Peers.Self), brief)
	if own.pace().beat == 0 && len(rows) >= wholeCall {
		return own.call(rows)
	}
	w := newPending(rows)
	w.forwarded = true
	if err := own.send(w); err != nil {
		return writeOutcome{err: err}
	}
	return <-w.done
}
