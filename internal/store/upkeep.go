package store

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"entente/internal/ledger"
	"entente/internal/record"
	"entente/internal/rpc"
)

// The tail is measured in column.Size, which is close to what it takes of memory.
const (
	flushTail       = 96 << 20
	writerTailLimit = 4 * flushTail
)

func (s *Store) checkTail(limit int64) error {
	if _, size := s.ledger.Tail(); size > limit {
		return fmt.Errorf("%w: %s takes writes faster than it can pack them", rpc.ErrOverloaded, s.name)
	}
	return nil
}

// brake delays a write by more the further packing has fallen behind. Senders then
// slow to this store's pace, and none has to be turned away and send again.
func (s *Store) brake() {
	const from, most = 3 * flushTail / 2, 3 * time.Second
	if _, size := s.ledger.Tail(); size > from && size <= writerTailLimit {
		share := float64(size-from) / (writerTailLimit - from)
		pause(s.ctx, time.Duration(share*share*float64(most)), nil)
	}
}

var (
	// With time to spare, a log is kept close to its best packing, so that it is
	// ready whenever the link returns. In a rush each record is repacked few times.
	atLeisure = ledger.Thrift{Growth: 1.125, Pieces: 2}
	inARush   = ledger.Thrift{Growth: 10, Pieces: 2}
	noJoins   = ledger.Thrift{Pieces: math.MaxInt32}
)

// upkeep packs, joins, collects and scrubs the ledger, in the gaps of other work.
type upkeep struct {
	store *Store

	appended        int64 // at the last look
	looked, written time.Time
	flushed, rushed time.Time
	scrubbed        time.Time
	nextScrub       record.Partition
}

func (s *Store) runUpkeep() {
	now := time.Now()
	u := upkeep{store: s, looked: now, flushed: now, scrubbed: now}
	for wait := time.Duration(0); pause(s.ctx, wait, nil); {
		worked, err := u.step()
		switch {
		case err != nil:
			s.noteRefusal(err)
			wait = 2 * time.Second
		case worked:
			wait = 0
		default:
			wait = 200 * time.Millisecond
		}
	}
}

func (u *upkeep) step() (worked bool, err error) {
	const (
		quiet      = 2 * time.Second
		flushEvery = time.Minute
		scrubEvery = 15 * time.Second // one partition, so all in about an hour
		rushRate   = 2_000            // records a second; leisure at that rate takes a few percent of a core
	)
	s, now := u.store, time.Now()
	if appended := s.activity.appended.Load(); appended != u.appended {
		if float64(appended-u.appended) > rushRate*now.Sub(u.looked).Seconds() {
			u.rushed = now
		}
		u.appended, u.written = appended, now
	}
	u.looked = now
	if err := s.ledger.Mend(); err != nil {
		return false, err
	}
	s.dropStrays()

	records, size := s.ledger.Tail()
	merging := s.activity.merging()
	if size > flushTail || records > 0 && !merging && (now.Sub(u.written) > quiet || now.Sub(u.flushed) > flushEvery) {
		defer s.activity.packing()()
		u.flushed = now
		return true, s.ledger.Flush()
	}
	if merging {
		return false, nil
	}
	thrift, minLive := atLeisure, 0.85
	if now.Sub(u.rushed) < quiet {
		thrift, minLive = inARush, 0.4
	}
	if worked, err = u.join(thrift); worked || err != nil {
		return worked, err
	}
	done := s.activity.packing()
	worked, err = s.ledger.Collect(minLive)
	if done(); !worked && now.Sub(u.scrubbed) > scrubEvery {
		s.ledger.Scrub(u.nextScrub)
		u.scrubbed, u.nextScrub = now, u.nextScrub+1
	}
	return worked, err
}

// join joins home logs until something more pressing comes up.
func (u *upkeep) join(thrift ledger.Thrift) (bool, error) {
	s := u.store
	spans := s.ledger.Joins(thrift, noJoins)
	var g errgroup.Group
	g.SetLimit(s.packCores())
	for i, span := range spans {
		// A share is done whatever happens, or a long rush would leave nothing but small blocks.
		if _, size := s.ledger.Tail(); s.ctx.Err() != nil || s.activity.merging() || size > flushTail && i > len(spans)/4 {
			break
		}
		g.Go(func() error {
			defer s.activity.packing()()
			return s.ledger.Join(span, nil)
		})
	}
	return len(spans) > 0, g.Wait()
}
