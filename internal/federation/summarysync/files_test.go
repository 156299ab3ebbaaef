package summarysync

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/host"
)

// FuzzFile starts a replica on a file with any piece, under a checksum that fits.
func FuzzFile(f *testing.F) {
	f.Add([]byte{}, uint16(0), []byte{})
	f.Add([]byte{}, uint16(9), []byte{1})
	f.Add(wire.MustMarshal(Piece{}), uint16(0), []byte{})
	f.Fuzz(func(t *testing.T, piece []byte, at uint16, edit []byte) {
		r := newReplica(t)
		if len(piece) == 0 {
			piece = wire.MustMarshal(r.opening(All, 0, 6))
			copy(piece[int(at)%len(piece):], edit)
		}
		file := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(piece))), crc32.ChecksumIEEE(piece))
		r.must(host.WriteFile(r.disk, livePrefix+"0000000000000001", append(file, piece...)))
		r.start()
	})
}
