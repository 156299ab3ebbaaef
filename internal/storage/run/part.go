package run

import (
	"encoding/binary"
	"slices"
)

// BeginPart begins a part of a body, which a reader can tell the end of. Give EndPart what it returns.
func (w *Writer) BeginPart() int {
	w.body = append(w.body, 0)
	return len(w.body)
}

// EndPart ends it.
func (w *Writer) EndPart(begun int) {
	var room [binary.MaxVarintLen64]byte
	size := binary.AppendUvarint(room[:0], uint64(len(w.body)-begun))
	w.body = slices.Replace(w.body, begun-1, begun, size...)
}

// Part returns a reader of the next part, and passes over that.
func (r *Reader) Part() Reader {
	size := len(r.take(r.Number()))
	return Reader{r.cursor, r.at - size, r.at}
}
