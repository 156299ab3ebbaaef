package admission

import (
	"context"
	"time"
)

// Brisk admits calls that are soon over as a rule. Each that is at work lengthens the
// queue for a processor, in which all the store's other work waits too, so it lets in few.
// One that lingers is waiting for something else, such as a lost replica. It makes way for
// the next, and counts only against a far larger number.
type Brisk struct {
	atWork, inside *Pool
	lingers        time.Duration
}

// NewBrisk returns a Brisk for so many calls at work, and so many in all.
func NewBrisk(atWork, inside int64, lingers time.Duration) *Brisk {
	return &Brisk{New(atWork), New(inside), lingers}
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
	lingering := time.AfterFunc(b.lingers, turn.Leave)
	return func() {
		if place.Leave(); lingering.Stop() {
			turn.Leave()
		}
	}, nil
}
