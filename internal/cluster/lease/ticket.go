package lease

import (
	"slices"
	"time"
)

// A ticket is a store's request for a lease. It names a moment by that store's own clock, and means nothing to any other.
// Whoever has been current since it arrived may hand it back.
type ticket struct {
	_       struct{} `cbor:",toarray"`
	Process uint64
	Age     time.Duration // of that process
}

type keptTicket struct {
	ticket
	arrived time.Time
}

func (h *Holder) newTicket() ticket { return ticket{Process: h.process, Age: time.Since(h.began)} }

// redeem is for a ticket that has come back from a store whose documents this one has since taken.
func (h *Holder) redeem(t ticket) {
	if t.Process == h.process && t.Age <= time.Since(h.began) {
		h.current.advance(h.began.Add(t.Age))
		h.waved.advance(h.began.Add(t.Age))
	}
}

// keepTicket keeps one of a store's for as long as it could give a lease.
func (h *Holder) keepTicket(store string, t ticket) {
	lease := h.Board.Lease()
	h.mu.Lock()
	defer h.mu.Unlock()
	kept := slices.DeleteFunc(h.tickets[store], func(k keptTicket) bool { return time.Since(k.arrived) > lease })
	h.tickets[store] = append(kept, keptTicket{t, time.Now()})
}

// ticketDue returns the latest of a store's that may be handed back, if there is one.
func (h *Holder) ticketDue(store string) ticket {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, k := range slices.Backward(h.tickets[store]) {
		if h.current.reaches(k.arrived) {
			return k.ticket
		}
	}
	return ticket{}
}
