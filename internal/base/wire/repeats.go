package wire

import (
	"errors"
	"slices"
)

// Repeats is a list of which few items differ, and at most 256. Each of those is encoded once, and each item as a byte.
type Repeats[T comparable] []T

type repeats[T comparable] struct {
	_        struct{} `cbor:",toarray"`
	Distinct []T
	Items    []byte
}

var errRepeats = errors.New("a list of repeats has too many distinct items, or lacks one")

// MarshalCBOR implements cbor.Marshaler.
func (r Repeats[T]) MarshalCBOR() ([]byte, error) {
	coded := repeats[T]{Items: make([]byte, len(r))}
	for i, item := range r {
		at := slices.Index(coded.Distinct, item)
		if at < 0 {
			at, coded.Distinct = len(coded.Distinct), append(coded.Distinct, item)
		}
		if coded.Items[i] = byte(at); int(coded.Items[i]) != at {
			return nil, errRepeats
		}
	}
	return Marshal(coded)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Repeats[T]) UnmarshalCBOR(b []byte) error {
	var coded repeats[T]
	if err := Unmarshal(b, &coded); err != nil {
		return err
	}
	*r = make(Repeats[T], len(coded.Items))
	for i, at := range coded.Items {
		if int(at) >= len(coded.Distinct) {
			return errRepeats
		}
		(*r)[i] = coded.Distinct[at]
	}
	return nil
}
