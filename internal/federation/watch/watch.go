// Package watch is both ends of the stream by which one network follows some of another's partitions.
//
// The answer to a Request is one zstd stream of bulletins. The first offers what the watcher may lack, and each
// later one brings what is new. Large spans are only offered, so that new reports never queue behind a backlog.
//
// For each bulletin an Exporter reads the clock, meets a majority, and only then looks at its logs. So:
//
//   - nothing of home's is offered until a majority holds it, and no home-only or private log ever is;
//   - a bulletin's point follows the offer of everything that was saved before that time, but for the kinds that the watcher does without;
//   - a partition that cannot be vouched for is excepted from the point, and holds up no other.
package watch

import (
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
)

// A Holding summarises what the watcher has of the partitions that it follows.
type Holding struct {
	Partitions []record.Partition
	Summaries  []frontier.Summary
}

// A Request opens a watch.
type Request struct {
	Holding   Holding
	Relay     []string // third networks to which the watcher has no link of its own
	Room      int64    // bytes a second of blocks to enclose, up to MostRoom; the rest are only offered
	Challenge []byte   // see package attest
	// Digests and Shortfalls are always set. A watcher that leaves out either runs too old a release.
	Digests, Shortfalls bool `cbor:",omitempty"`
	// Site is the latest of the sender's network that the watcher knows of. An earlier one gives it nothing.
	Site uint64 `cbor:",omitempty"`
	// Without is what the watcher knows to be withheld from it, and so marks as partial. It gets no point that leaves out more.
	Without []sharing.Omission `cbor:",omitempty"`
	// Skipped is what the watcher has declined. It is not offered, and the points say nothing of it.
	Skipped []sharing.Stream `cbor:",omitempty"`
}

// A shortfall names the partitions of a watch that its store cannot serve now, because it
// is copying or refilling them or does not hold them. It also names those that are unconfirmed,
// which get offers but no point: another store may reach the replica that this one cannot. It stands until the next.
type shortfall struct {
	Unserved []record.Partition
	// Crowded means that the store is short of processors, so its answers are slower than the link.
	Crowded bool `cbor:",omitempty"`
}

// Attested returns what the answer to a watcher's request is bound to.
func (req Request) Attested(watcher string) []byte {
	req.Digests, req.Shortfalls, req.Site = false, false, 0 // the protocol leaves these out, and a watcher is safe without
	return wire.MustMarshal([]any{watcher, req})
}

// A Bulletin is one message of a watch.
type Bulletin struct {
	_      struct{} `cbor:",toarray"`
	Blocks []block.Block
	Bundle *block.Bundle // more blocks
	Offers []frontier.Span
	Sizes  []uint32 // about what each offer takes on a link, in sizeUnit
	// Opening means that the offers are of what was held when the watch began.
	Opening bool
	// Coming is what the next bulletin will bring or offer. It saves the first point a round trip.
	Coming []frontier.Span
	GapMS  uint32 // since the last bulletin was sent
	// At, unless zero, is a time before which all that the sender's network saved
	// in these partitions has been sent or offered, or is coming.
	At     watermark.Point
	Except []record.Partition // of which At says nothing, since they have no majority or are not served
}

func (b *Bulletin) seals() int {
	if b.Bundle == nil {
		return len(b.Blocks)
	}
	return len(b.Blocks) + len(b.Bundle.Blocks)
}

const (
	// Heartbeat is the longest that an exporter waits for news.
	Heartbeat   = 2500 * time.Millisecond
	shortestGap = 50 * time.Millisecond
	longestGap  = 500 * time.Millisecond
	window      = 1 << 20
	sizeUnit    = 256
	// Whatever a bulletin holds is ahead of the next urgent report, so it is kept small.
	mostEnclosed    = 64 << 10
	largestEnclosed = mostEnclosed / 4 // of one span
	// MostRoom is the most that a Request may ask for.
	MostRoom   = 4 * mostEnclosed
	mostOffers = threshold.MostOffers
)
