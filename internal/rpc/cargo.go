package rpc

import (
	"io"
	"net"
	"slices"
)

// Cargo is bytes that follow, as they are, the CBOR of a request that embeds it.
// Inside the CBOR, megabytes would be copied three more times.
type Cargo struct{ parts [][]byte }

type laden interface{ cargo() *Cargo }

func (c *Cargo) cargo() *Cargo { return c }

// Load adds bytes, which must not change until the call has ended.
func (c *Cargo) Load(b []byte) { c.parts = append(c.parts, b) }

// Unload takes the next n bytes of a cargo that has arrived, if it has so many.
func (c *Cargo) Unload(n int) (b []byte, ok bool) {
	if len(c.parts) != 1 || n < 0 || n > len(c.parts[0]) {
		return nil, false
	}
	b, c.parts[0] = c.parts[0][:n:n], c.parts[0][n:]
	return b, true
}

// after returns the size of a message with the cargo after it, and a way to read them.
func (c *Cargo) after(message []byte) (size int64, open func() (io.ReadCloser, error)) {
	all := append([][]byte{message}, c.parts...)
	for _, part := range all {
		size += int64(len(part))
	}
	return size, func() (io.ReadCloser, error) { return io.NopCloser(new(net.Buffers(slices.Clone(all)))), nil }
}
