package writes

import (
	"time"

	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/platform/schedlag"
)

// A pace bounds the calls to one writer. Whatever has to wait goes together.
//
// Left alone, the calls of a rush would grow only once their fixed costs had used up
// every store's processor, and the busiest store would have no time left for records.
type pace struct {
	inFlight int
	rush     int           // once this many records have gone in a beat, the rest wait for the next
	beat     time.Duration // zero for none
}

func (o *outbox) pace() pace {
	p := o.router.pace(o.to)
	// A slow store can afford fewer calls, and each record takes it longer anyway.
	if !o.brief && schedlag.High() {
		p.beat += 10 * schedlag.Late()
	}
	// A call that waits for a slow sync must not hold up the beats after it.
	if o.brief && p.beat == 0 {
		p.inFlight *= 3
	}
	return p
}

// Interval returns how long a writer may be left uncalled while there are rows for it.
func (r *Router) Interval(writer *peers.Peer) time.Duration { return r.pace(writer).beat }

func (r *Router) pace(p *peers.Peer) pace {
	stores := len(r.Peers.Layout().Now.Stores)
	switch {
	case stores <= peers.FewStores && r.Cores > 1:
		return pace{inFlight: 3}
	case stores <= peers.FewStores:
		return pace{3, 256, 60 * time.Millisecond}
	case p.Self():
		// Each costs a call to, and a sync by, every other replica of the partitions that this store writes.
		return pace{2, 256, time.Duration(min(stores-1, 1+512/stores)) * 20 * time.Millisecond}
	case peers.GridSide(stores) > 0:
		// Each store calls its row and its column. A call to a forwarder lasts for that one's beat too.
		return pace{2, 16, time.Duration(2*peers.GridSide(stores)) * 14 * time.Millisecond}
	default:
		// A batch is split over every writer, so each store calls them all.
		return pace{1, 16, time.Duration(stores) * 7 * time.Millisecond}
	}
}

// A beat counts the records that have gone to a writer since it began.
type beat struct {
	began   time.Time
	records int
}

func (b *beat) add(p pace, records int) {
	if time.Since(b.began) >= p.beat {
		*b = beat{began: time.Now()}
	}
	b.records += records
}

// wait returns how long the next call must wait, which may be less than nothing.
func (b *beat) wait(p pace) time.Duration {
	if b.records < p.rush {
		return 0
	}
	return p.beat - time.Since(b.began)
}
