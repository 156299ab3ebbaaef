package fetch

import (
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/platform/rpc"
)

// CallWatch is how another network follows some partitions. Large spans are only offered, and come through Call.
const CallWatch rpc.Stream[watch.Request] = route.LiveCall

// Call streams the blocks that cover some spans, at home and between
// networks alike. Each is a Header, then its body from Offset on.
const Call rpc.Stream[Request] = route.BacklogCall

// CallUrgent is Call for the urgent lane, which a gateway sends first.
const CallUrgent rpc.Stream[Request] = route.UrgentCall

// CallSummary is Call at the rank of a summary. Any of the three fetches
// may ask for pieces in place of spans. Each then comes as a pieceHeader and its body.
const CallSummary rpc.Stream[Request] = route.SummaryCall

// CallToCompare is Call for a partner that holds the same spans, and only looks for a fork. See package crosscheck.
const CallToCompare rpc.Stream[Request] = "store/fetch-to-compare"

// CallVisible is Call at home, without the records that are recalled. It is for making what partners will see.
const CallVisible rpc.Stream[Request] = "store/fetch-visible"

// Stall is how long a fetch waits for its next byte.
const Stall = 30 * time.Second

// mostBody bounds what a fetch takes as one block or bundle.
const mostBody = 2 * column.MaxPlain

// PageBytes is the size past which no more blocks or documents are gathered to be handled together.
const PageBytes = 4 << 20

// LargestJob is the number of records past which no further span joins a fetch.
const LargestJob = threshold.LargestJob

// A Request is what a fetch asks for.
type Request struct {
	Spans  []frontier.Span
	Resume map[uint64]int `cbor:",omitempty"` // how much the caller has of the body with each hash
	// Pieces of a summary are asked for in place of spans, and come in a form of their own.
	Pieces []summarysync.Request `cbor:",omitempty"`
	// Table is one against which blocks may be recoded. Some of its parts may be asked for in place of spans.
	Table      *tables.Name `cbor:",omitempty"`
	TableParts []int        `cbor:",omitempty"`
}

// A Header goes before each body in the answer to a fetch.
type Header struct {
	_            struct{}    `cbor:",toarray"`
	Block        block.Block // without its body
	Size, Offset int
	Hash         uint64
	Bundled      bool // the body is a block.Bundle that has been deflated, and Block has only the first of its spans
}
