package crosscheck

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/rpc"
)

// A log with a withheld record is sifted: its holder gives a hash of each other record. Two true copies can differ only by the positions
// that one holds and the other does not. So if one has more records that the other lacks than it has such positions, the log is forked.

// callSifted is answered with a sifting, and then with slices of its hashes in rising order, of which the last is empty.
const callSifted rpc.Stream[frontier.Log] = "store/log-hashes"

type sifting struct {
	_       struct{} `cbor:",toarray"`
	Spans   []frontier.Span
	Without []string
}

const hashesAtOnce, mostSpans = 8 << 10, 4096

// sift returns the sorted hashes of the records in some spans of a log, but for those of some kinds.
// It also returns the positions that it read, since a larger block may have come meanwhile.
func (c *Checker) sift(spans []frontier.Span, without []string) (hashes []uint64, read frontier.Ranges, _ error) {
	var last frontier.Range
	err := c.eachThing(spans, func(block frontier.Range, records []record.Record) {
		if block != last {
			read, last = read.Plus(block), block
		}
		if sharing.Among(without, records[0].Thing) < 0 {
			for i := range records {
				hashes = append(hashes, records[i].Sum().Lo)
			}
		}
	})
	slices.Sort(hashes)
	return slices.Compact(hashes), read, err
}

func (c *Checker) serveSifted(ctx context.Context, log frontier.Log, w io.Writer) error {
	partner := rpc.Caller(ctx).Network
	if err := c.admit(partner, 1); err != nil {
		return err
	}
	c.sifting.Lock() // so that partners' calls take the memory of one
	survey, withheld := c.surveyFor(c.Board.State(), log, partner)
	hashes, read, err := c.sift(fingerprintOf(survey, withheld).Spans, withheld)
	if c.sifting.Unlock(); err == nil {
		err = rpc.Send(w, sifting{Spans: read.Spans(log), Without: withheld})
	}
	for more := true; more && err == nil; {
		some := hashes[:min(len(hashes), hashesAtOnce)]
		err, more, hashes = rpc.Send(w, some), len(some) > 0, hashes[len(some):]
	}
	return err
}

// examineSifted compares what is held of a log with a partner's hashes.
func (c *Checker) examineSifted(ctx context.Context, partner string, store rpc.Endpoint, log frontier.Log) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	stream, err := callSifted.Open(ctx, store, log)
	if err != nil {
		return err
	}
	defer stream.Close()
	var theirs sifting
	if err := rpc.Receive(stream, &theirs); err != nil || len(theirs.Spans) == 0 {
		return err
	} else if len(theirs.Spans) > mostSpans || slices.ContainsFunc(theirs.Spans, func(s frontier.Span) bool { return s.Log != log || !s.Valid() }) {
		return fmt.Errorf("%s answers with malformed spans of %s", partner, log)
	}
	held := c.Ledger.Frontier(log.Partition).Held(log).Spans(log)
	hashes, read, err := c.sift(held, theirs.Without)
	if err != nil {
		return err
	}
	onlyOurs, onlyTheirs, err := match(hashes, stream)
	if ours := read.Spans(log); err != nil || onlyTheirs <= beyond(theirs.Spans, ours) && len(onlyOurs) <= beyond(ours, theirs.Spans) {
		return err
	}
	const mostNamed = 5
	var things []string
	err = c.eachThing(held, func(_ frontier.Range, records []record.Record) {
		if len(things) < mostNamed && slices.ContainsFunc(records, func(r record.Record) bool {
			_, found := slices.BinarySearch(onlyOurs, r.Sum().Lo)
			return found
		}) {
			things = append(things, records[0].Thing)
		}
	})
	c.Suspect(log, partner, things)
	return err
}

// match reads a partner's hashes. It returns those of home's that are not among them, and how many of them are not home's.
func match(ours []uint64, stream io.Reader) (onlyOurs []uint64, onlyTheirs int, _ error) {
	shared := make([]bool, len(ours))
	for more := true; more; {
		var some []uint64
		if err := rpc.Receive(stream, &some); err != nil {
			return nil, 0, err
		}
		for _, hash := range some {
			if i, found := slices.BinarySearch(ours, hash); found {
				shared[i] = true
			} else {
				onlyTheirs++
			}
		}
		more = len(some) > 0
	}
	for i, hash := range ours {
		if !shared[i] {
			onlyOurs = append(onlyOurs, hash)
		}
	}
	return onlyOurs, onlyTheirs, nil
}

// beyond returns how many positions of some spans of a log are in none of some others.
func beyond(spans, others []frontier.Span) int {
	var none frontier.Frontier
	return frontier.Count(none.Plus(spans...).Minus(none.Plus(others...)))
}
