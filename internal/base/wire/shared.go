package wire

import "errors"

// Shared is bytes that are decoded without a copy. They stay a part of their message, which must never change.
type Shared []byte

// UnmarshalCBOR implements cbor.Unmarshaler, which is given one item that is well formed.
func (s *Shared) UnmarshalCBOR(item []byte) error {
	const byteString, null, longHead = 2, 0xf6, 24
	head := 1
	if size := item[0] % 32; size >= longHead {
		head += 1 << (size - longHead)
	}
	switch {
	case item[0] == null:
		*s = nil
	case item[0]/32 == byteString:
		*s = item[head:len(item):len(item)]
	default:
		return errors.New("cbor: an item is not a byte string")
	}
	return nil
}
