package logstore

import (
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
)

// EachBlock yields a partition's packed blocks as they lie on disk, or why one cannot be read.
func (l *Ledger) EachBlock(p record.Partition, yield func(*block.Block, error)) {
	defer l.readers.enter()()
	pieces, _ := l.contents(p, every)
	for _, piece := range pieces {
		yield(l.read(piece))
	}
}
