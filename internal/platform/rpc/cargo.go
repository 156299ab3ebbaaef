package rpc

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

// Size returns the length of a request that is in parts.
func Size(parts [][]byte) (n int) {
	for _, part := range parts {
		n += len(part)
	}
	return n
}
