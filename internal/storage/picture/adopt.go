package picture

import (
	"errors"
	"fmt"
	"slices"

	"entente/internal/frontier"
	"entente/internal/storage/run"
)

// An Offer is some of one replica's verdicts, for another that would otherwise judge the
// same facts. The other takes only those whose labels are its own, so the two may hold
// different records. journal/judged-once.md gives the reasons.
type Offer struct {
	Stance *stance
	Sheets [][]byte // the oldest first
}

// Offer returns the sheets that were judged since some spans arrived. It first settles the partition, if that is Behind.
func (p *Partition) Offer(spans []frontier.Span) (offer Offer) {
	p.note(p.attempt(func() error {
		if p.Behind() {
			d, err := p.settle(p.edition(), false)
			if err != nil {
				return err
			}
			release(d.sheets)
		}
		p.mu.Lock()
		d := p.docket
		defer release(hold(d.sheets))
		p.mu.Unlock()
		since := p.arrival(spans)
		offer = Offer{Stance: d.Stance}
		for _, s := range d.sheets {
			if s.Serial >= since {
				b, err := s.Bytes()
				if err != nil {
					return err
				}
				offer.Sheets = append(offer.Sheets, b)
			}
		}
		return nil
	}))
	return offer
}

// arrival returns the least serial of a layer that holds any of some spans.
func (p *partition) arrival(spans []frontier.Span) uint64 {
	asked := coverage{}
	asked.add(spans...)
	p.mu.Lock()
	defer p.mu.Unlock()
	since := p.serial
	for _, l := range p.allLayers() {
		if frontier.Count(asked.lacks(l.Spans...)) < frontier.Count(l.Spans) {
			since = min(since, l.Serial)
		}
	}
	return since
}

// unasked returns the spans of the runs from another replica that are neither judged nor asked about. The caller holds the lock.
func (p *partition) unasked() (spans []frontier.Span) {
	for _, l := range p.allLayers() {
		if l.Unchecked && l.Serial > max(p.docket.Serial, p.asked) {
			spans = append(spans, l.Spans...)
		}
	}
	return spans
}

// WorthConsulting reports whether a read that began now would ask a replica for verdicts.
func (p *Partition) WorthConsulting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.picture.Consult != nil && len(p.unasked()) > 0
}

// Consult fetches an offer for the next Settle, if runs from another replica await judgement.
// It does so once in a read, and Settle and Read call it. Call it before taking a core or
// a lock that they run under: the other replica may be waiting for the like.
func (p *Partition) Consult() {
	if p.picture.Consult == nil || p.consulted.Swap(true) {
		return
	}
	defer p.consulting.take()()
	p.mu.Lock()
	spans := p.unasked()
	p.asked = p.serial
	p.mu.Unlock()
	if len(spans) == 0 {
		return
	}
	offer := p.picture.Consult(p.number, spans)
	p.mu.Lock()
	defer p.mu.Unlock()
	if offer != nil && p.offer != nil && new(shiftBetween(offer.Stance, p.offer.Stance)).none() {
		offer.Sheets = slices.Concat(p.offer.Sheets, offer.Sheets)
	}
	if offer != nil && offer.Stance != nil {
		p.offer = offer
	}
}

// Of the offers, and of the verdicts in those, one in sampleEvery is checked at once. Judging
// a few facts of every offer would cost more, in tables of tellers.
const sampleEvery = 8

// openOffer gives a hearing an offer that was judged under its own policy. It returns the
// sheets, which will lie as they are under the one that the hearing writes.
func (p *partition) openOffer(h *hearing, offer *Offer) (sheets []*sheet) {
	if offer == nil || h.again || !new(shiftBetween(offer.Stance, h.edition.stance)).none() {
		return nil
	}
	for _, b := range offer.Sheets {
		r, err := p.picture.dir.Load(b)
		if err != nil {
			release(sheets) // an older one may have rows that this one replaced
			return nil
		}
		sheets = append(sheets, &sheet{Run: r})
	}
	for _, s := range sheets {
		s.Base, s.Changes = h.Changes+1, h.Changes+1+uint64(s.Size())
		h.Changes = s.Changes
	}
	h.offers, h.sampled = cursorsOf(sheets), p.picture.offers.Add(1)%sampleEvery == 1
	return sheets
}

// errPresumed means that a hearing must be held again, warily.
var errPresumed = errors.New("the offer rests on other claims")

// presume decides whether the hearing takes the label of each offered row to be that of this replica's
// claims, unless some of its own have changed the key. It then reads no run that it was sent. If it
// presumed rightly, the rows' labels will add up to the claims', which it returns.
func (h *hearing) presume() (label uint64, _ error) {
	h.presuming = len(h.offers) > 0 && !h.wary && !h.sampled && !h.shift.all && len(h.claims.overlays) == 0
	if !h.presuming {
		return 0, nil
	}
	for i := range h.claims.recent {
		label += h.claims.recent[i].Label
	}
	for _, l := range h.claims.layers {
		sum, err := l.Label()
		if err != nil {
			return 0, err
		}
		label += sum
	}
	return label, nil
}

// touchedHere reports whether a recent row or a fresh layer has the key in hand.
func (h *hearing) touchedHere(key run.Key) bool {
	return len(h.claims.rowsAt(key)) > 0 || h.fresh.LastFound() != nil
}

// adopt takes an offered row in the place of h.was.
func (h *hearing) adopt(key run.Key, offered *run.Cursor, moved bool) error {
	if h.sampled && (h.judged+h.adopted)%sampleEvery == 0 {
		if err := h.decide(key, false); err != nil {
			return err
		}
		var theirs row
		if theirs.read(offered); !h.now.agrees(&theirs) {
			return fmt.Errorf("%w: a replica's verdict on %.80q of %.80q", ErrWrong, key.Attribute, key.Thing)
		}
	} else {
		h.adopted++
		h.now.glance(offered)
	}
	// Every row of an adopted sheet is news to the change feed, so one that is none here is copied.
	if !h.replace() && !moved {
		h.now.read(offered)
		h.now.changed = h.was.changed
		h.emit(key, offered.Label, &h.now, false)
	}
	return nil
}
