package column

import "example.org/entente/internal/model/record"

// A stream is one column of a section. A column that is split by context takes
// consecutive numbers. The numbers are part of the format.
type stream int

// A text column takes three streams.
const (
	textShared = iota // how many leading bytes repeat the text before
	textLength        // how many bytes follow those
	textBytes         // those bytes
	textStreams
)

// The streams of the head.
const (
	headNumbers   stream = iota
	headStandings        // a session's tellers, less one
	headStanding         // index of an (authority, level)
	headUnit
	headJitter
	headFirstSeq
	headSeqs
	headFirstClock
	headClocks
	headFirstTick
	headTicks
	headWidth
	headSource
	headBoot    = headSource + textStreams
	headText    = headBoot + textStreams
	headStreams = headText + textStreams
)

// The streams of a page.
const (
	pageFacts stream = iota
	pageCast
	pageCastGap
	pageAttribute
	pageScale
	pageStanding
	pageEra
	pageClock
	pageConfidence
	pageExtras
	pageLiteral
	pageCount
	pageFlags   = pageCount + countContexts
	pageSeq     = pageFlags + 2
	pageWidth   = pageSeq + seqContexts
	pageTick    = pageWidth + 2
	pageWord    = pageTick + tickContexts
	pageDecimal = pageWord + 1 + distances
	pageThing   = pageDecimal + 1 + distances*magnitudes
	pageText    = pageThing + textStreams
	pageExtra   = pageText + textStreams
	pageStreams = pageExtra + record.ExtraFields*textStreams
)

// The flags of a record.
const (
	atStart    = 1 << iota // its seq and clock are those of the point before it
	atEnd                  // they are those of its session's last point
	noReading              // ObservedAt is record.NoReading
	noEarliest             // Earliest is record.NoEarliest
	asWord                 // its value is a word, though its fact has a scale
	hasConfidence
	hasExtra
	isHomeOnly
)

const (
	// pageRecords is where the encoder ends a page, at the next new thing. Find
	// unpacks one page, and each page pays for its own entropy tables.
	pageRecords = 1 << 14

	// contextRecords is the least page that splits columns by context. Below it
	// the extra tables cost more than they save.
	contextRecords = 1 << 11

	// groupFacts is the most facts that share one cast. It keeps the table of
	// counts, facts by cast, linear in the records.
	groupFacts = 8
)

// contextMask returns what a page of n records masks its contexts with.
func contextMask(n int) stream {
	if n < contextRecords {
		return 0
	}
	return -1
}

const countContexts = 9

// firstCountContext picks the stream for the lengths of the runs in a group's
// first fact. The larger the cast, the busier the thing.
func firstCountContext(cast int) stream { return bitIf(cast >= 2) + bitIf(cast >= 16) }

// nextCountContext picks the stream for a session's run in the fact after one
// in which it had this length.
func nextCountContext(length int) stream { return stream(nextCountContexts[min(uint(length), 16)]) }

// nextCountContexts go by the bits in a length.
var nextCountContexts = [...]uint8{3, 4, 5, 5, 6, 6, 6, 6, 7, 7, 7, 7, 7, 7, 7, 7, 8}

// gapShift returns how many low bits go raw in the first of `left` gaps that
// share `room` between them.
func gapShift(room uint64, left int) uint8 {
	return uint8(max(bitLen(room)-bitLen(uint64(left))-3, 0))
}

const seqContexts = 7

// seqContext picks the stream for a gap between sequence numbers. The last of a
// run may be anything up to the room, so there it goes by the room's leading bits.
func seqContext(shiftedRoom uint64, left int) stream {
	last := bitIf(left == 1)
	return (3+stream(shiftedRoom>>1&3))&-last | (bitIf(left == 2)+2*bitIf(left == 3))&(last-1)
}

func bitIf(set bool) stream {
	if set {
		return 1
	}
	return 0
}
