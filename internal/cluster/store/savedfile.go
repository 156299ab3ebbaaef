package store

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// savedFile lists home's shareable spans that were known to be saved: a byte of format, a CBOR list, and a CRC-32 of both. With it
// a store that restarts with no majority in reach can still send them to partners. Losing it only makes that wait for a majority.
const (
	savedFile   = "saved"
	savedFormat = 1
)

func (s *Store) loadSaved() {
	b, _ := host.ReadFile(s.Disk, savedFile) // there may be none
	var spans []frontier.Span
	if n := len(b) - crc32.Size; n > 0 && b[0] == savedFormat && crc32.ChecksumIEEE(b[:n]) == binary.BigEndian.Uint32(b[n:]) && wire.Unmarshal(b[1:n], &spans) == nil {
		s.noteSaved(spans, nil)
	}
}

// runSavedFile keeps the file up to date. A larger one is written less often, so that the cost does not grow with the logs.
func (s *Store) runSavedFile() {
	const least, bytesASecond = 2 * time.Second, 8 << 10
	written := s.savedSpans()
	for wait, running := least, true; running; {
		running = host.Pause(s.ctx, wait, nil)
		if !s.savedMore.Swap(false) {
			continue
		}
		if spans := s.savedSpans(); !slices.Equal(spans, written) {
			b := append([]byte{savedFormat}, wire.MustMarshal(spans)...)
			wait, written = max(least, time.Duration(len(b))*time.Second/bytesASecond), spans
			if host.WriteFile(s.Disk, savedFile, binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))) != nil {
				written = nil
				s.savedMore.Store(true)
			}
		}
	}
}

func (s *Store) savedSpans() (spans []frontier.Span) {
	for _, p := range record.AllPartitions() {
		spans = append(spans, s.savedOf(p).Only(func(log frontier.Log) bool { return isShared(log) && s.isHome(log) }).Spans()...)
	}
	return spans
}
