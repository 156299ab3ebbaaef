package rpcmux

import (
	"bytes"
	"io"
	netrpc "net/rpc"
	"testing"

	"example.org/entente/internal/platform/rpc"
)

type recording struct {
	io.Reader
	io.WriteCloser
}

// FuzzFrames reads any bytes as calls, and as answers.
func FuzzFrames(f *testing.F) {
	f.Add(append(append(appendHead(nil, 1, 4, 6), "name12"...), appendHead(nil, 1, 0, 0)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		c, size := newCodec(t.Context(), recording{Reader: bytes.NewReader(stream)}), 0
		for req := new(Request); c.ReadRequestHeader(new(netrpc.Request)) == nil && c.ReadRequestBody(req) == nil; {
			if size += len(req.name) + rpc.Size(req.parts); size > len(stream) {
				t.Fatalf("%d bytes give calls of %d", len(stream), size)
			}
		}
		c = newCodec(t.Context(), recording{Reader: bytes.NewReader(stream)})
		for c.ReadResponseHeader(new(netrpc.Response)) == nil {
			_ = c.ReadResponseBody(new(rpc.Answer))
		}
	})
}
