package logstore

import "time"

// Slow is segfile.Shelf.Slow for the writes that reports wait for.
func (l *Ledger) Slow() (usual time.Duration, slow bool) { return l.wal.Slow() }
