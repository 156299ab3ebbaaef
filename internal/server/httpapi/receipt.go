package httpapi

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/format/intake"
)

const (
	// resultWeight is about how much memory one result takes until its client has read it, with an error or a warning.
	resultWeight = 256
	// longReceipt is the most results that are put into JSON before any is sent.
	longReceipt = 4096
)

// roomForReceipt takes room for a batch's results until its request ends. A few bytes of a batch can
// need a long result, and a client may be slow to read it, so the room of its body does not cover this.
func (s *Server) roomForReceipt(ctx context.Context, source string, results int) (err error) {
	if x, ok := ctx.Value(exchangeKey{}).(*exchange); ok && results*resultWeight > answerChunk {
		x.room, err = s.pools.receipts.TryEnter(source, int64(results)*resultWeight)
	}
	return err
}

func writeReceipt(w http.ResponseWriter, receipt *intake.Receipt, version byte) (err error) {
	const usualResult = 22
	var out []byte
	if version > 0 {
		w.Header().Set("Content-Type", intake.CompactType)
		out = receipt.AppendCompact(make([]byte, 0, 16+len(receipt.TimeToken)+usualResult*len(receipt.Results)), version)
	} else {
		w.Header().Set("Content-Type", jsonType)
		if len(receipt.Results) > longReceipt {
			_ = json.MarshalWrite(w, receipt, jsontext.AllowInvalidUTF8(true)) // it too fails only if the client has gone
			_, _ = io.WriteString(w, "\n")
			return nil
		}
		if out, err = json.Marshal(receipt, jsontext.AllowInvalidUTF8(true)); err != nil {
			return err
		}
		out = append(out, '\n')
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(out)))
	_, _ = w.Write(out) // a client that has gone sends the batch again
	return nil
}
