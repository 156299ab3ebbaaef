//go:build miniature

package threshold

import "time"

// Counts of records.
const (
	SmallBlock  = 6
	ManyRecords = 3
	LargestJob  = 48
)

// Counts of pieces and of spans.
const (
	ImportedPieces = 3
	MostOffers     = 5
	MostWants      = 16
)

// Sizes in bytes.
const (
	Segment         = 8 << 10
	WorthCollecting = 1 << 10
	LittleUnlisted  = 64
	MuchUnlisted    = 4 << 10
)

// Periods.
const (
	FlushEvery = 2 * time.Second
	ScrubEvery = time.Millisecond
	AuditEvery = time.Second
	RushFades  = 0
)
