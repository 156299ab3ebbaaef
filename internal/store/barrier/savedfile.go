package barrier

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

func (b *Barrier) loadSaved() {
	data, _ := host.ReadFile(b.Disk, savedFile) // there may be none
	var spans []frontier.Span
	if n := len(data) - crc32.Size; n > 0 && data[0] == savedFormat && crc32.ChecksumIEEE(data[:n]) == binary.BigEndian.Uint32(data[n:]) && wire.Unmarshal(data[1:n], &spans) == nil {
		b.noteSaved(spans, nil)
	}
}

// runSavedFile keeps the file up to date. A larger one is written less often, so that the cost does not grow with the logs.
func (b *Barrier) runSavedFile() {
	const least, bytesASecond = 2 * time.Second, 8 << 10
	written := b.savedSpans()
	for wait, running := least, true; running; {
		running = host.Pause(b.Peers.Context, wait, nil)
		if !b.savedMore.Swap(false) {
			continue
		}
		if spans := b.savedSpans(); !slices.Equal(spans, written) {
			data := append([]byte{savedFormat}, wire.MustMarshal(spans)...)
			wait, written = max(least, time.Duration(len(data))*time.Second/bytesASecond), spans
			if host.WriteFile(b.Disk, savedFile, binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))) != nil {
				written = nil
				b.savedMore.Store(true)
			}
		}
	}
}

func (b *Barrier) savedSpans() (spans []frontier.Span) {
	for _, p := range record.AllPartitions() {
		spans = append(spans, b.Saved(p).Only(func(log frontier.Log) bool { return log.Lane.Shared() && log.Origin == b.Ledger.Home }).Spans()...)
	}
	return spans
}
