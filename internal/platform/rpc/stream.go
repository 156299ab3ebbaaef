package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"example.org/entente/internal/base/wire"
)

// A Stream is a call with one request, whose answer is bytes sent as they are ready.
type Stream[Req any] string

// Open sends req and returns the answer's bytes. A stream that breaks gives a
// read error, never io.EOF.
func (s Stream[Req]) Open(ctx context.Context, to Endpoint, req Req) (io.ReadCloser, error) {
	parts, err := encode(req)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s, err)
	}
	resp, err := post(ctx, to, string(s), parts)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Handle serves the stream on mux. Each Write is flushed. An error before the
// first Write reaches the caller; a later one breaks the stream.
func (s Stream[Req]) Handle(mux *http.ServeMux, serve func(context.Context, Req, io.Writer) error) {
	handle(mux, string(s), func(ctx context.Context, req Req, w http.ResponseWriter) error {
		out := flushWriter{w: w}
		err := serve(ctx, req, &out)
		if err != nil && out.started {
			panic(http.ErrAbortHandler)
		}
		return err
	})
}

type flushWriter struct {
	w       http.ResponseWriter
	started bool
}

func (f *flushWriter) Write(p []byte) (int, error) {
	f.started = true
	n, err := f.w.Write(p)
	if err == nil {
		err = http.NewResponseController(f.w).Flush()
	}
	return n, err
}

// Send writes one message of a stream: its length in four bytes, then its CBOR.
func Send(w io.Writer, message any) error {
	b, err := wire.Marshal(message)
	if err != nil {
		return err
	}
	_, err = w.Write(append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(b)), uint32(len(b))), b...))
	return err
}

// Receive reads one message that Send wrote. It returns io.EOF at the stream's end.
func Receive(r io.Reader, message any) error {
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	return readMessage(io.LimitReader(r, size), size, message)
}
