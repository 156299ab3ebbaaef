package picture

import (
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

// Offer settles the partition, and returns the sheets that were judged since some spans arrived.
func (p *Partition) Offer(spans []frontier.Span) (offer Offer) {
	p.note(p.attempt(func() error {
		d, err := p.settle(p.edition(), false)
		if err != nil {
			return err
		}
		defer release(d.sheets)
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
	for _, l := range p.layers {
		if frontier.Count(asked.lacks(l.Spans...)) < frontier.Count(l.Spans) {
			since = min(since, l.Serial)
		}
	}
	return since
}

// Consult fetches an offer for the next Settle, if runs from another replica await judgement.
// It does so once in a read, and Settle and Read call it. Call it before taking a core or
// a lock that they run under: the other replica may be waiting for the like.
func (p *Partition) Consult() {
	if p.picture.Consult == nil || p.consulted.Swap(true) {
		return
	}
	defer p.consulting.take()()
	var spans []frontier.Span
	p.mu.Lock()
	for _, l := range p.layers {
		if l.Unchecked && l.Serial > max(p.docket.Serial, p.asked) {
			spans = append(spans, l.Spans...)
		}
	}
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

// openOffer gives a hearing an offer that was judged under its own policy.
func (p *partition) openOffer(h *hearing, offer *Offer) (done func()) {
	var runs []*run.Run
	if offer != nil && !h.again && new(shiftBetween(offer.Stance, h.edition.stance)).none() {
		h.sampled = p.picture.offers.Add(1)%sampleEvery == 1
		for _, b := range offer.Sheets {
			if r, err := p.picture.dir.Load(b); err == nil {
				runs, h.offers = append(runs, r), append(h.offers, r.Scan())
			}
		}
	}
	return func() { release(runs) }
}
