package store

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/cluster/writer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/schedlag"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/segfile"
)

var (
	// With time to spare, a log is kept close to its best packing, so that it is
	// ready whenever the link returns. In a rush each record is repacked few times.
	atLeisure = logstore.Thrift{Growth: 1.125, Pieces: 2, Drafts: true}
	inARush   = logstore.Thrift{Growth: 10, Pieces: 2}
	// While uploads fill one tail after another, most records are packed only once, afterwards.
	inAFlood = logstore.Thrift{Growth: 64, Pieces: 2}
	noJoins  = logstore.Thrift{Pieces: math.MaxInt32}
)

// upkeep packs, joins, collects, counts, lists and scrubs the ledger, in the gaps of other work.
type upkeep struct {
	store *Store

	appended, imported       int64 // at the last look
	looked, written, arrived time.Time
	flushed, rushed, filled  time.Time
	counted, listed          time.Time
	tidy                     int64 // the ledger's Edits when it last had nothing to join or collect
	foundTidy                time.Time
	lookTook                 time.Duration // in a rush
	scrubber                 scrubber
	links                    map[string]linkWatch // by partner
}

func (s *Store) runUpkeep() {
	now := time.Now()
	u := upkeep{store: s, looked: now, flushed: now, counted: now, listed: now, scrubber: newScrubber(now), tidy: -1, links: map[string]linkWatch{}}
	s.Budget.AddCache(func() { logstore.ForgetHistories(s.ledger) })
	for wait := time.Duration(0); host.Pause(s.ctx, wait, nil); {
		worked, err := u.step()
		switch {
		case errors.Is(err, segfile.ErrUnreadable):
			wait = time.Second
		case err != nil:
			s.standing.NoteRefusal(err)
			wait = 2 * time.Second
		case worked:
			wait = 0
		default:
			wait = 200 * time.Millisecond
		}
	}
	if s.ledger.Unlisted() > 0 && !s.failing() {
		_ = s.ledger.Checkpoint() // the next start is only slower
	}
}

const (
	quiet      = 2 * time.Second
	flushEvery = threshold.FlushEvery
)

func (u *upkeep) look(now time.Time) {
	const rushRate = 2_000 // records a second; leisure at that rate takes a few percent of a core
	s := u.store
	if appended := s.activity.appended.Load(); appended != u.appended {
		if float64(appended-u.appended) > rushRate*now.Sub(u.looked).Seconds() {
			u.rushed = now
		}
		u.appended, u.written, u.arrived = appended, now, now
	}
	if imported := s.activity.imported.Load(); imported != u.imported {
		u.imported, u.arrived = imported, now
	}
	u.looked = now
}

func (u *upkeep) step() (worked bool, err error) {
	s, now := u.store, time.Now()
	u.look(now)
	s.Budget.EmptyCachesIfShort()
	u.tendFences(now)
	if err := s.ledger.Mend(); err != nil {
		return false, err
	}
	s.handover.DropStrays()

	records, size := s.ledger.Tail()
	merging := s.activity.merging()
	if size > s.Budget.Scale(writer.FlushTail) || records > 0 && !merging && (now.Sub(u.written) > quiet || now.Sub(u.flushed) > flushEvery) {
		defer s.activity.packing()()
		if size > s.Budget.Scale(writer.FlushTail) {
			u.filled = now
		}
		flush := s.ledger.Flush
		if u.flushed = now; now.Sub(u.rushed) < quiet {
			flush = s.ledger.FlushInHaste
		}
		return true, errors.Join(flush(), u.list(now, false))
	}
	// Collect may be what makes room for a manifest, so a failure here stops nothing.
	listErr := u.list(now, !merging && now.Sub(u.arrived) > quiet)
	if !merging {
		worked, err = u.atEase(now)
	}
	return worked, errors.Join(err, listErr)
}

// list writes the manifest before a start could have much to do without it.
func (u *upkeep) list(now time.Time, idle bool) error {
	const little, much = threshold.LittleUnlisted, threshold.MuchUnlisted
	if n := u.store.ledger.Unlisted(); n > much || n > little && idle || n > 0 && now.Sub(u.listed) > flushEvery {
		u.listed = now
		return u.store.ledger.Checkpoint()
	}
	return nil
}

// atEase does one piece of the work that can wait.
func (u *upkeep) atEase(now time.Time) (worked bool, err error) {
	s, rushed := u.store, now.Sub(u.rushed) < quiet
	thrift, minLive := atLeisure, 0.85
	if rushed {
		thrift, minLive = inARush, 0.4
		const lately, roomForDrafts = 15 * time.Second, 16 << 30
		if free, _ := s.Disk.Space(); now.Sub(u.filled) < lately && free > roomForDrafts {
			thrift = inAFlood
		}
	}
	// A status waits for the count, and nobody for the joins.
	if since := now.Sub(u.counted); !rushed && (since > quiet && now.Sub(u.arrived) > quiet || since > flushEvery) {
		u.counted = now
		if err := u.count(); err != nil {
			return false, err
		}
	}
	// A look goes through every block. After one that found nothing a store rests, and for longer if it is short of processor time.
	if edits := s.ledger.Edits(); edits != u.tidy && now.Sub(u.foundTidy) >= min(50*u.lookTook, 5*time.Second)+schedlag.Stretch(time.Second, 10*time.Second)-time.Second {
		began := time.Now()
		if worked, err = u.join(thrift); worked || err != nil {
			return worked, err
		}
		done := s.activity.packing()
		worked, err = s.ledger.Collect(minLive)
		if done(); worked || err != nil {
			return worked, err
		}
		if u.foundTidy, u.lookTook = now, time.Since(began); !rushed {
			u.tidy, u.lookTook = edits, 0
		}
	}
	return u.scrubber.step(s.ledger, now)
}

func (s *Store) uncounted() (n int) {
	for _, p := range record.AllPartitions() {
		n += s.ledger.Uncounted(p)
	}
	return n
}

// count brings the tallies up to date, so that a status has little to do.
func (u *upkeep) count() error {
	s := u.store
	var g errgroup.Group
	g.SetLimit(s.packCores())
	for _, p := range record.AllPartitions() {
		if s.ledger.Uncounted(p) > 0 && s.ctx.Err() == nil && !s.activity.merging() {
			g.Go(func() error {
				defer s.reserve(streamBytes)()
				defer s.activity.packing()()
				_, _, err := s.ledger.Tally(p)
				return err
			})
		}
	}
	return g.Wait()
}

// join joins home logs until something more pressing comes up.
func (u *upkeep) join(thrift logstore.Thrift) (bool, error) {
	s := u.store
	spans := s.ledger.Joins(thrift, noJoins)
	var g errgroup.Group
	g.SetLimit(s.packCores())
	for i, span := range spans {
		// A share is done whatever happens, or a long rush would leave nothing but small blocks.
		if _, size := s.ledger.Tail(); s.ctx.Err() != nil || s.activity.merging() || size > s.Budget.Scale(writer.FlushTail) && i > len(spans)/4 {
			break
		}
		g.Go(func() error {
			defer s.reserve(joinBytes)()
			defer s.activity.packing()()
			return s.ledger.Join(span, nil)
		})
	}
	return len(spans) > 0, g.Wait()
}
