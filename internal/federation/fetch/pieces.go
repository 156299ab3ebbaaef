package fetch

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// A relay gives these reasons for declining a piece.
var (
	ErrNoWay  = errors.New("no link leads to its origin")
	ErrNotYet = errors.New("the relay has yet to get it")
)

// ErrWithheld means that an answer ended early.
var ErrWithheld = errors.New("it did not send all that it offered")

type pieceHeader struct {
	_        struct{}           `cbor:",toarray"`
	Declined string             // why nothing follows
	Signed   summarysync.Signed // without its body
	Extent   extent
}

// why returns nil unless the piece was declined.
func (h *pieceHeader) why() error {
	if h.Declined == "" {
		return nil
	}
	for _, known := range []error{summarysync.ErrBulky, ErrNoWay, ErrNotYet} {
		if h.Declined == known.Error() {
			return known
		}
	}
	return fmt.Errorf("it is declined: %.200q", h.Declined)
}

// SendPiece writes a piece, or why there is none. It leaves out as much of the body as the caller has.
func SendPiece(w io.Writer, signed summarysync.Signed, declined error, resume map[uint64]int) error {
	h := pieceHeader{Signed: signed}
	if declined != nil {
		h = pieceHeader{Declined: declined.Error()}
	}
	body := h.Signed.Body
	h.Signed.Body, h.Extent = nil, extent{Size: len(body), Hash: xxh3.Hash(body)}
	h.Extent.Offset = min(max(resume[h.Extent.Hash], 0), len(body))
	if err := rpc.Send(w, h); err != nil {
		return err
	}
	_, err := w.Write(body[h.Extent.Offset:])
	return err
}

// Pieces fetches some pieces of one tier, and yields each or why it was declined. It tells count of the bytes as they come.
func (c *Client) Pieces(ctx context.Context, from rpc.Endpoint, requests []summarysync.Request, count func(bytes int),
	yield func(i int, signed summarysync.Signed, declined error) error,
) error {
	call := CallSummary
	switch requests[0].Tiers {
	case summarysync.Urgent:
		call = CallUrgent
	case summarysync.All:
		call = Call // a patch is long in the making and light, so no history should wait for it
	}
	ctx, watchdog := host.NewWatchdog(ctx, Stall)
	defer watchdog.Stop()
	watchdog.Count = func(n int) {
		if c.SummaryBytes.Add(int64(n)); count != nil {
			count(n)
		}
	}
	var names []frontier.Span
	for _, req := range requests {
		names = append(names, PieceName(req.Scope.Key, req.Tiers))
	}
	resume := c.partials.of(names)
	stream, err := call.Open(ctx, from, Request{Pieces: requests, Resume: resume.offsets()})
	if err != nil {
		return err
	}
	defer stream.Close()
	in := bufio.NewReaderSize(watchdog.Watch(stream), 32<<10)
	for i, req := range requests {
		var h pieceHeader
		if err = rpc.Receive(in, &h); errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %w", rpc.ErrRefused, ErrWithheld)
		} else if err == nil && h.Declined == "" {
			h.Signed.Body, err = c.partials.finish(in, names[i], h.Extent, int(min(req.Most, summarysync.MostBody)), resume)
		}
		if err == nil {
			err = yield(i, h.Signed, h.why())
		}
		if err != nil {
			return err
		}
	}
	_, err = io.CopyN(io.Discard, in, 1) // so that the connection is used again
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// PieceName is the span under which a piece is queued, and a broken one kept. No log has a life so low.
func PieceName(key summarysync.Key, tiers summarysync.Tiers) frontier.Span {
	return frontier.Span{Log: frontier.Log{Origin: key.Origin, Life: frontier.Life(tiers), Partition: key.Partition}, Range: frontier.Range{To: 1}}
}

// CallLendable asks a relay for the scopes of the first pieces that it can lend.
const CallLendable rpc.Method[LendableRequest, Lendable] = "store/lendable"

// A LendableRequest names the summaries that are asked about.
type LendableRequest struct {
	Origin     string
	Partitions []record.Partition
}

// Lendable is a relay's answer.
type Lendable struct {
	Scopes []summarysync.Scope
	Soon   bool // it is fetching more
}
