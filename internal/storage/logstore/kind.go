package logstore

import (
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// Nearly all of an old partition's private pieces hold only checkpoints. These let a reader of another kind of thing pass them over.

func (p part) mayHave(k kinds) bool { return p.piece == nil || p.piece.kinds&k != 0 }

// MayHaveKind reports whether what is held of a span may have a thing of the same kind as this.
func (l *Ledger) MayHaveKind(s frontier.Span, thing string) bool {
	kind := kindOf(thing)
	return slices.ContainsFunc(l.parts(s), func(p part) bool { return p.mayHave(kind) })
}

// ScanKind is Scan, for only the things that are of the same kind as after, which has a kind.
func (l *Ledger) ScanKind(p record.Partition, after string, yield func(run []record.Record) bool) error {
	return l.scan(p, after, kindOf(after), func(run []record.Record) bool {
		return record.KindOf(run[0].Thing) == record.KindOf(after) && yield(run)
	})
}
