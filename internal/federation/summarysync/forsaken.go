package summarysync

import (
	"errors"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/watermark"
)

// A chain is forsaken if it has to end while some of its records have not come. Its rows stay in the picture until its warnings have been saved.

// A fate says what has become of a chain's warnings.
type fate uint8

const (
	awaited  fate = iota // their records may yet come
	forsaken             // they must be saved
	safe                 // they have been, or another chain has them
)

// weighDue finds which of the chains that have been set aside are forsaken, and reports whether any is. One may stand in their place.
func (h *Holder) weighDue(key Key, s *slot, imported watermark.Point) (some bool) {
	c := s.chain.Load()
	for i := range s.due {
		d := &s.due[i]
		if d.fate == awaited {
			lacking := d.cut.Minus(h.Logs.Frontier(key.Partition))
			switch {
			case len(lacking) == 0 || c != nil && c.Tiers&d.Tiers == d.Tiers && len(c.cut.Lacks(lacking...)) == 0:
				d.fate = safe
			case h.Left(key.Origin) || h.outrun(d.Chain, imported) || c != nil && h.forgets(c, d.Chain):
				d.fate = forsaken
			}
		}
		some = some || d.fate == forsaken
	}
	return some
}

// slackMS is how long after a summary's point the records of its cut may have been saved.
const slackMS = 5000

// outrun reports whether an import point is so far past a chain's that what is lacking will not come.
// One that has only just reached it shows nothing, and nor does one of an earlier era.
func (h *Holder) outrun(c *Chain, imported watermark.Point) bool {
	return imported.Era >= c.At.Era && h.pastBy(slackMS, c, imported)
}

// pastBy reports whether a point is some time past a chain's. Nothing may be known of the time between two eras, so none of it counts.
func (h *Holder) pastBy(ms int64, c *Chain, p watermark.Point) bool {
	by := c.At
	by.MS += ms
	return !h.Later(c.Opening.Key.Origin, by, p) && (p.Era == by.Era || p.MS >= ms)
}

// wasCopied reports whether a chain lacks only logs that a sharing rule withholds, and their copies have had time to come.
func (h *Holder) wasCopied(c *Chain, imported watermark.Point) bool {
	lacking := c.cut.Minus(h.Logs.Frontier(c.Opening.Key.Partition))
	return h.outrun(c, imported) && !slices.ContainsFunc(lacking, func(s frontier.Span) bool { return !h.Withheld(s.Log) })
}

// forgets reports whether a chain lacks some of an earlier one's cut because that is no longer offered.
// Unless a sharing rule has changed the offer, two importers may merely have heard it at different moments.
func (h *Holder) forgets(c, earlier *Chain) bool {
	if len(h.Policy().Sharing) > 0 {
		return h.pastBy(0, earlier, c.At)
	}
	return h.pastBy(slackMS, earlier, c.At)
}

// Used yields the keys that are InUse.
func (h *Holder) Used(yield func(Key) bool) {
	for key := range h.slots {
		if h.InUse(key) && !yield(key) {
			return
		}
	}
}

// Bequeath has the warnings of a partition's forsaken chains saved, and then lets those chains end.
// Save must return only once this replica's picture has what takes their place.
func (h *Holder) Bequeath(key Key, standing func(Key) Standing, save func([]Warning) error) (err error) {
	s, st := h.slot(key), standing(key)
	release := s.take()
	h.look(key, s, st)
	var chains []*Chain
	for _, d := range s.due {
		if d.fate == forsaken {
			chains = append(chains, d.Chain)
		}
	}
	stands := s.chain.Load()
	if stands != nil && s.ending {
		chains, stands = append(chains, stands), nil
	}
	release()
	for _, c := range chains {
		warnings, unread := h.warnings(c, stands, h.wasCopied(c, st.Imported))
		if why := errors.Join(unread, save(warnings)); why != nil {
			err = why
			continue
		}
		release := s.take()
		s.bequeathed = c.state()
		if i := slices.IndexFunc(s.due, func(d Due) bool { return d.Chain == c }); i >= 0 {
			s.due[i].fate = safe
		}
		release()
		h.Look(key, standing(key))
	}
	return err
}

// unvouched is what a Look says while the picture has the rows of a forsaken chain.
func (s *slot) unvouched(lacking []frontier.Span) watermark.Picture {
	s.tally.Stood++
	s.tally.Pointless++
	return watermark.Picture{Summary: true, ToCome: int64(frontier.Count(lacking))}
}
