// Package wire is the one CBOR dialect of messages, documents and stored state.
package wire

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = must(func() cbor.EncOptions {
		o := cbor.CoreDetEncOptions()
		o.Time = cbor.TimeRFC3339Nano
		return o
	}().UserBufferEncMode())
	decoder = must(cbor.DecOptions{
		MaxArrayElements: 1 << 21,
		MaxMapPairs:      1 << 20,
		MaxNestedLevels:  16,
		IndefLength:      cbor.IndefLengthForbidden,
		UTF8:             cbor.UTF8DecodeInvalid, // strings are carried as they were stored
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Marshal encodes v deterministically (RFC 8949, section 4.2.1).
func Marshal(v any) ([]byte, error) { return encoder.Marshal(v) }

// MustMarshal is Marshal for the types of this program, which always encode.
func MustMarshal(v any) []byte { return must(Marshal(v)) }

// MustAppend is MustMarshal into a buffer. It returns the bytes that it added.
func MustAppend(buf *bytes.Buffer, v any) []byte {
	from := buf.Len()
	return must(buf, encoder.MarshalToBuffer(v, buf)).Bytes()[from:]
}

// Unmarshal decodes b into v, within fixed bounds on depth and count.
func Unmarshal(b []byte, v any) error { return decoder.Unmarshal(b, v) }

// UnmarshalFirst is Unmarshal for the first item of b. It returns what follows.
func UnmarshalFirst(b []byte, v any) (rest []byte, err error) { return decoder.UnmarshalFirst(b, v) }
