// Package deflated encodes values as CBOR under DEFLATE, for those whose parts repeat one another.
package deflated

import (
	"bytes"
	"io"
	"sync"

	"compress/flate"

	"example.org/entente/internal/base/wire"
)

// An Encoder works at one level of compression. It is safe for concurrent use.
type Encoder struct {
	level   int
	writers sync.Pool // each takes a megabyte
}

// The encoders trade time for size.
var (
	Fast  = &Encoder{level: flate.BestSpeed}
	Small = &Encoder{level: flate.DefaultCompression}
)

// Marshal returns a value's bytes.
func (e *Encoder) Marshal(v any) []byte {
	w, kept := e.writers.Get().(*flate.Writer)
	if !kept {
		w, _ = flate.NewWriter(nil, e.level) // the level is valid
	}
	defer e.writers.Put(w)
	var packed bytes.Buffer
	w.Reset(&packed)
	_, _ = w.Write(wire.MustMarshal(v)) // a buffer cannot fail
	_ = w.Close()
	return packed.Bytes()
}

// Unmarshal reads what any Encoder wrote. It fails if that unpacks to more than some bytes.
func Unmarshal(packed []byte, most int64, v any) error {
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), most))
	if err != nil {
		return err
	}
	return wire.Unmarshal(plain, v)
}
