package admission

import (
	"context"
	"sync"
	"time"
)

// Brisk admits calls that are soon over as a rule. Each that is at work lengthens the
// queue for a processor, in which all the store's other work waits too, so it lets in few.
// One that lingers is waiting for something else, such as a lost replica. It makes way for
// the next, and counts only against a far larger number.
//
// But once even the quickest calls take several times that long, they are waiting for each other. More would
// only bring on timeouts, which fail urgent calls too. So one that lingers then keeps its turn for a while.
type Brisk struct {
	atWork, inside *Pool
	lingers        time.Duration

	mu      sync.Mutex
	calls   int       // inside
	through time.Time // the latest at which a call that has ended got in, or at which there was none
}

// The calls are jammed after jammedAfter times the time in which one lingers. None keeps its turn for over longestTurn times that.
const jammedAfter, longestTurn = 4, 10

// NewBrisk returns a Brisk for so many calls at work, and so many in all.
func NewBrisk(atWork, inside int64, lingers time.Duration) *Brisk {
	return &Brisk{atWork: New(atWork), inside: New(inside), lingers: lingers}
}

// HasRoom is Pool.HasRoom.
func (b *Brisk) HasRoom(source string) bool {
	return b.atWork.HasRoom(source) && b.inside.HasRoom(source)
}

// Enter waits for room for a source's call. It fails as Pool.Enter does.
func (b *Brisk) Enter(ctx context.Context, source string) (leave func(), _ error) {
	turn, err := b.atWork.Enter(ctx, source, 1)
	if err != nil {
		return nil, err
	}
	place, err := b.inside.TryEnter(source, 1)
	if err != nil {
		turn.Leave()
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.calls++; b.calls == 1 {
		b.through = place.Admitted
	}
	var lingering *time.Timer
	hasTurn := true
	makeWay := func() {
		if hasTurn {
			hasTurn = false
			turn.Leave()
		}
	}
	lingering = time.AfterFunc(b.lingers, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if hasTurn && time.Since(b.through) > jammedAfter*b.lingers && time.Since(place.Admitted) < longestTurn*b.lingers {
			lingering.Reset(b.lingers / 2)
		} else {
			makeWay()
		}
	})
	return func() {
		place.Leave()
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.calls--; place.Admitted.After(b.through) {
			b.through = place.Admitted
		}
		lingering.Stop()
		makeWay()
	}, nil
}
