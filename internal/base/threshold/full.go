//go:build !miniature

package threshold

import "time"

// Counts of records.
const (
	SmallBlock  = 4096
	ManyRecords = 1024
	LargestJob  = 1 << 16 // a quarter of column.MaxRecords
)

// Counts of pieces and of spans.
const (
	ImportedPieces = 32
	MostOffers     = 1 << 14
	MostWants      = 1 << 20
)

// Sizes in bytes.
const (
	Segment         = 32 << 20
	WorthCollecting = 256 << 10
	LittleUnlisted  = 256 << 10
	MuchUnlisted    = 32 << 20
)

// Periods.
const (
	FlushEvery = time.Minute
	ScrubEvery = 15 * time.Second
	AuditEvery = 12 * time.Second
	RushFades  = 5 * time.Second
)
