package segfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// Format is the version of the frame layout.
const Format = 1

// A frame is a header and a payload. The header is "ENT", the format, and three
// big-endian uint32s: the payload's length, how much of the file had been synced
// when the frame was written, and a CRC-32C. The CRC covers the frame's own place
// too, so a frame quoted inside a payload is never mistaken for a real one.
const headerSize = 16

var (
	magic      = []byte("ENT")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(at Place, header, payload []byte) uint32 {
	var place [8]byte
	binary.BigEndian.PutUint64(place[:], at.start())
	sum := crc32.Update(0, castagnoli, place[:])
	return crc32.Update(crc32.Update(sum, castagnoli, header[:12]), castagnoli, payload)
}

func appendFrame(dst []byte, at Place, synced uint32, payload []byte) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), Format)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.BigEndian.AppendUint32(dst, synced)
	dst = binary.BigEndian.AppendUint32(dst, checksum(at, dst[start:], payload))
	return append(dst, payload...)
}

// readFrame returns the payload of the frame at the start of b, if it is whole.
func readFrame(b []byte, at Place) (payload []byte, ok bool) {
	if len(b) < headerSize || !bytes.HasPrefix(b, magic) {
		return nil, false
	}
	size := binary.BigEndian.Uint32(b[4:])
	if uint64(size) > uint64(len(b)-headerSize) {
		return nil, false
	}
	payload = b[headerSize : headerSize+size]
	return payload, checksum(at, b, payload) == binary.BigEndian.Uint32(b[12:])
}

// scan yields each whole frame of a segment's bytes from an offset on, stepping over any broken stretch.
// It returns how far the segment is unbroken, and how far its own frames prove
// that it was once synced. A break before that point is damage; one after it is
// only a write that a crash tore.
func scan(number, from uint32, b []byte, yield func(Place, []byte) error) (unbroken, synced uint32, err error) {
	unbroken = from
	for offset := 0; offset < len(b); {
		at := Place{Segment: number, Offset: from + uint32(offset)}
		payload, ok := readFrame(b[offset:], at)
		if !ok {
			next := bytes.Index(b[offset+1:], magic)
			if next < 0 {
				break
			}
			offset += 1 + next
			continue
		}
		if format := b[offset+len(magic)]; format != Format {
			return 0, 0, fmt.Errorf("written in format %d, and this release reads format %d", format, Format)
		}
		at.Size = uint32(headerSize + len(payload))
		if err := yield(at, payload); err != nil {
			return 0, 0, err
		}
		synced = max(synced, binary.BigEndian.Uint32(b[offset+8:]))
		if at.Offset == unbroken {
			unbroken += at.Size
		}
		offset += int(at.Size)
	}
	return unbroken, synced, nil
}
