package column

import "encoding/binary"

// A writer collects the streams and raw bits of one section.
type writer struct {
	streams [pageStreams][]byte
	isText  [pageStreams]bool
	raw     []byte
	pending uint64 // bits not yet in raw
	used    uint8  // how many; under 32
}

// bits appends the low n bits of v, for n up to 64.
func (w *writer) bits(v uint64, n uint8) {
	if n > 32 {
		w.bits(v, 32)
		v, n = v>>32, n-32
	}
	w.pending |= v & (1<<n - 1) << w.used
	if w.used += n; w.used >= 32 {
		w.raw = binary.LittleEndian.AppendUint32(w.raw, uint32(w.pending))
		w.pending, w.used = w.pending>>32, w.used-32
	}
}

func (w *writer) byte(s stream, b byte) { w.streams[s] = append(w.streams[s], b) }

// shifted appends v, with a token for all but its low shift bits.
func (w *writer) shifted(s stream, v uint64, shift uint8) {
	token, raw := tokenOf(v >> shift)
	w.byte(s, token)
	w.bits(v, raw+shift)
}

func (w *writer) number(s stream, v uint64) { w.shifted(s, v, 0) }
func (w *writer) signed(s stream, v int64)  { w.shifted(s, zigzag(v), 0) }
func (w *writer) count(s stream, n int)     { w.shifted(s, uint64(n), 0) }

// text appends text to a text column, less what it shares with before.
func (w *writer) text(s stream, before, text string) {
	shared := 0
	for shared < min(len(before), len(text)) && before[shared] == text[shared] {
		shared++
	}
	w.count(s+textShared, shared)
	w.count(s+textLength, len(text)-shared)
	w.streams[s+textBytes] = append(w.streams[s+textBytes], text[shared:]...)
	w.isText[s+textBytes] = true
}

// flush appends the section of the first n streams to dst, and empties w.
func (w *writer) flush(dst []byte, n stream) []byte {
	p := takePacker()
	defer packers.GiveBack(p)
	section := make([]byte, (n+7)/8)
	for s := range n {
		if data := w.streams[s]; len(data) > 0 {
			section[s/8] |= 1 << (s % 8)
			section = p.pack(section, data, w.isText[s])
			w.streams[s], w.isText[s] = data[:0], false
		}
	}
	section = binary.LittleEndian.AppendUint32(append(section, w.raw...), uint32(w.pending))
	section = section[:len(section)-4+int(w.used+7)/8]
	w.raw, w.pending, w.used = w.raw[:0], 0, 0
	return append(binary.AppendUvarint(dst, uint64(len(section))), section...)
}
