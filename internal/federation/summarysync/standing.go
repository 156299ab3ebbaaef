package summarysync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
)

// standing is what the picture has been told of a slot's chain.
type standing struct {
	losses  int
	reached watermark.Point // by the records alone, as a retired chain showed

	inPicture bool
	began     time.Time         // when it first stood
	lentBy    watermark.Point   // see Holder.dated
	outdated  bool              // its rows are marked as made under a treaty that set more aside
	links     int               // of the chain, that have been stood in
	beside    frontier.Frontier // the chain's cut, and what has been put beside it
	noted     frontier.Frontier // some records that wait beside it
	notedAt   time.Time         // since when, or when they were last called overdue
	called    int               // how many have been called so
	policy    *verdict.Policy   // one under which the chain was made, if any has been in force here
	tally     Tally

	ending     bool   // the chain is forsaken
	bequeathed digest // the state of the last chain whose warnings were saved
}

// A Tally counts what has become of an origin's summaries. A whole summary can come and go during one read,
// so the read learns what it may have seen from the counts that have risen meanwhile.
type Tally struct {
	Stood     int // looks that left a summary in the picture
	Pointless int // those of them that could give no picture point
	Dropped   int // times that rows were taken away with no records to replace them
}

// Plus returns the tally of two sets of partitions.
func (t Tally) Plus(u Tally) Tally {
	return Tally{t.Stood + u.Stood, t.Pointless + u.Pointless, t.Dropped + u.Dropped}
}

// A Standing is what a store knows of a partition by itself.
type Standing struct {
	Imported watermark.Point // read before the call
	Losses   int             // rises whenever the logs may have shrunk
}

// mostBeside bounds the records that wait for a patch, in one partition.
const mostBeside = 1 << 16

// Look brings the picture of a partition up to date with its chain and its logs, and says how far it then reflects the origin.
func (h *Holder) Look(key Key, st Standing) (watermark.Picture, Tally) {
	s := h.slot(key)
	if s == nil {
		return watermark.Imported(st.Imported), Tally{}
	}
	defer s.take()()
	p := h.look(key, s, st)
	s.last.Store(&sight{p, st.Losses})
	return p, s.tally
}

// Glance is what Look last said, or the import point if that says more. It never waits, and is for reports that show no verdict.
func (h *Holder) Glance(key Key, st Standing) (watermark.Picture, Tally) {
	if s := h.slot(key); s != nil {
		if last := s.last.Load(); last != nil && last.losses == st.Losses && (last.Summary || h.Later(key.Origin, last.All, st.Imported)) {
			return last.Picture, Tally{}
		}
	}
	return watermark.Imported(st.Imported), Tally{}
}

func (h *Holder) look(key Key, s *slot, st Standing) watermark.Picture {
	if st.Losses > s.losses {
		s.losses, s.reached, s.links = st.Losses, watermark.Point{}, 0
		s.ended.Store(nil)
	}
	floor := func() watermark.Point {
		if h.Later(key.Origin, s.reached, st.Imported) {
			return s.reached
		}
		return st.Imported
	}
	c, replaced := s.chain.Load(), h.weighDue(key, s, floor())
	if s.ending = false; c == nil {
		return watermark.Imported(floor())
	}
	held, now := h.Logs.Frontier(key.Partition).Only(key.Owns), h.basis(key.Origin)
	lacking := c.cut.Minus(held)
	if replaced && s.links == 0 && s.inPicture {
		_ = h.standBeside(key, s, held) // no point vouches for what it shows
		return s.unvouched(lacking)
	}
	if c.Basis == now.basis {
		s.policy = now.policy
	}
	stolen := slices.ContainsFunc(c.signers, func(signer trust.KeyID) bool { return h.Stolen(key.Origin, signer) })
	if s.links == 0 {
		s.began, s.lentBy = time.Now(), watermark.Point{}
	}
	if outdated := stolen || slices.ContainsFunc(c.links, func(l link) bool { return !now.suffices(l.basis) }); outdated != s.outdated {
		s.outdated, s.links = outdated, 0
	}
	pointless, dated := c.At == watermark.Point{}, h.dated(s, c)
	passed := dated != nil && !h.Later(key.Origin, dated.At, floor())
	// An origin that has lost records, withholds them or has left will never send all of the cut.
	ends := stolen || passed || h.Left(key.Origin)
	var err error
	lingers := false // until its records have come, or its warnings are saved
	if len(lacking) > 0 {
		err = h.stand(key, s, c, held)
		lingers = (ends || s.inPicture && errors.Is(err, errCrowded)) && s.bequeathed != c.state()
		s.ending = lingers && (!passed || stolen || h.Left(key.Origin) || h.outrun(dated, floor()))
	}
	switch {
	case len(lacking) == 0:
		if st.Losses == s.losses && h.Later(key.Origin, c.At, s.reached) {
			s.reached = c.At
		}
	case lingers && s.inPicture:
		return s.unvouched(lacking)
	case ends || err != nil:
		s.tally.Dropped++
	default:
		h.review(key, s, c)
		p := watermark.Imported(floor())
		if c.Basis != now.basis || pointless {
			p = watermark.Picture{}
		} else if len(held.Lacks(c.Opening.Base...)) == 0 && c.Tiers&Urgent != 0 {
			if p.Urgent = c.At; c.Tiers == All {
				_, p.All = c.reach()
			}
		}
		if s.tally.Stood++; p == (watermark.Picture{}) {
			s.tally.Pointless++
		}
		p.Summary, p.ToCome = true, int64(frontier.Count(lacking))
		return p
	}
	h.Picture.Partition(key.Partition).Retire(key.Origin)
	s.inPicture = false
	s.ended.Store(c)
	h.setAside(s)
	return watermark.Imported(floor())
}

// hearWithin is how long a replica is given to hear of an inventory as new as one that another replica has.
const hearWithin = 30 * time.Second

// dated returns a slot's chain with a point that the import point has to pass before the chain is given up, or nil if none is known yet.
// A lent chain has no point of its own. But its cut is older than the inventory that its fetcher had, and so than any heard of later.
func (h *Holder) dated(s *slot, c *Chain) *Chain {
	if c.At != (watermark.Point{}) {
		return c
	}
	if s.lentBy == (watermark.Point{}) && time.Since(s.began) >= hearWithin {
		s.lentBy = h.Heard(c.Opening.Key.Origin)
	}
	if s.lentBy == (watermark.Point{}) {
		return nil
	}
	lent := *c
	lent.At = s.lentBy
	return &lent
}

var errCrowded = errors.New("too many records lie beyond the cut")

// stand tells the picture of the pieces and records that are new to it.
func (h *Holder) stand(key Key, s *slot, c *Chain, held frontier.Frontier) error {
	part := h.Picture.Partition(key.Partition)
	if s.links == 0 && s.inPicture {
		part.Retire(key.Origin)
		s.tally.Dropped++
	}
	if frontier.Count(held.Minus(c.cut)) > mostBeside {
		return errCrowded
	}
	if s.links == len(c.links) {
		return h.standBeside(key, s, held)
	}
	cut, _ := c.reach()
	spans := held.Minus(cut)
	beside, err := h.recordsOf(spans)
	if err != nil {
		return err
	}
	for s.beside, s.called = cut.Plus(spans...), 0; s.links < len(c.links); s.links++ {
		rows, err := h.bodyOf(c.links[s.links])
		if err == nil && s.outdated {
			rows = rows.Outdated()
		}
		if err == nil {
			err = part.StandIn(key.Origin, rows, beside, true)
		}
		if err != nil {
			return err
		}
		s.inPicture = true
	}
	return nil
}

// standBeside tells the picture of the records that have come since its rows did.
func (h *Holder) standBeside(key Key, s *slot, held frontier.Frontier) error {
	spans := held.Minus(s.beside)
	if len(spans) == 0 {
		return nil
	} else if frontier.Count(spans) > mostBeside {
		return errCrowded
	}
	beside, err := h.recordsOf(spans)
	if err != nil {
		return err
	}
	s.beside = s.beside.Plus(spans...)
	return h.Picture.Partition(key.Partition).StandIn(key.Origin, nil, beside, false)
}

// review tells the picture once some record has lain beside the rows for longer than any round of patches takes.
func (h *Holder) review(key Key, s *slot, c *Chain) {
	cut, _ := c.reach()
	beside := s.beside.Minus(cut)
	if len(s.noted.Minus(cut)) == 0 {
		s.noted, s.notedAt = frontier.Of(beside), time.Now()
	}
	// Each call reads all that waits, and leaves a layer until the next patch.
	n := frontier.Count(beside)
	if n > s.called && time.Since(s.notedAt) > latestPatch && h.Picture.Partition(key.Partition).Overdue(key.Origin) == nil {
		s.called, s.notedAt = n, time.Now()
	}
}

// recordsOf returns the records of some spans, and any others of their blocks. One of the cut can only queue its fact.
func (h *Holder) recordsOf(spans []frontier.Span) (records []record.Record, err error) {
	for _, span := range spans {
		err = cmp.Or(err, h.Logs.Replay(span, func(got frontier.Span, things func(func([]record.Record) bool) error) error {
			if got.Len() > mostBeside {
				return errCrowded
			}
			return things(func(run []record.Record) bool { records = append(records, run...); return true })
		}))
	}
	return records, err
}

// Forget gives up the chains of the partitions that the store no longer holds.
func (h *Holder) Forget(gone func(record.Partition) bool) {
	for key, s := range h.slots {
		if !h.InUse(key) || !gone(key.Partition) {
			continue
		}
		release := s.take()
		h.Picture.Partition(key.Partition).Retire(key.Origin)
		s.inPicture, s.tally.Dropped = false, s.tally.Dropped+1
		s.last.Store(nil)
		for h.setAside(s); len(s.due) > 0; {
			h.release(s, 0)
		}
		release()
	}
}

// setAside ends a slot's chain, and leaves it to be compared with the records.
func (h *Holder) setAside(s *slot) {
	if c := s.chain.Swap(nil); c != nil {
		d := Due{Chain: c, policy: s.policy, since: time.Now()}
		if s.bequeathed == c.state() {
			d.fate = safe
		}
		s.due = append(s.due, d)
	}
	s.waiting.Store(int32(len(s.due)))
	s.links, s.policy, s.ending = 0, nil, false
}
