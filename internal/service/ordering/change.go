package ordering

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

const (
	// slack covers a tick of the kernel's clock, and the rounding of the network's time.
	slack = 5 * time.Millisecond
	// A change is held up if it took longer than these to be read, or in all. Any other is
	// taken to be simultaneous with what it finds, and goes above that.
	promptlyRead, promptlyDone = 10 * time.Millisecond, 100 * time.Millisecond
)

// ErrOvertaken means that nothing was done, since it would undo a later change. Do not try again without asking the user.
var ErrOvertaken = errors.New("this request was held up, and would undo a change that was made since; nothing was done, so look at what stands and ask again if you still mean it")

var errUnordered = fmt.Errorf("%w: this request was held up, and may be older than the change that it would undo; nothing was done, so send it again", rpc.ErrUnavailable)

// An Origin is what is known of when a request was made.
type Origin struct {
	Read   time.Time     // when this process began to read it, by its own clock
	Unread time.Duration // for how long this machine had then held it
	Made   time.Time     // on the network's timeline, if its sender says
}

type originKey struct{}

// WithOrigin returns the context of a request. A change that has none is dated by its Begin.
func WithOrigin(ctx context.Context, o Origin) context.Context {
	return context.WithValue(ctx, originKey{}, o)
}

// A Change is one request to replace some state.
type Change struct {
	// Date is when it was asked for, on the network's timeline.
	Date time.Time

	store            *store.Store
	earliest, latest time.Time // the bounds of Date
	arrived          time.Time // at this machine
	unread           time.Duration
}

// Begin dates a change. Call it before reading what the change replaces.
func Begin(ctx context.Context, s *store.Store) (*Change, error) {
	c, asked := &Change{store: s}, time.Now()
	now, err := c.now(ctx)
	if err != nil {
		return nil, err
	}
	o, known := ctx.Value(originKey{}).(Origin)
	if !known {
		o.Read = asked
	}
	c.arrived, c.unread = now.Add(-time.Since(o.Read)-o.Unread).Truncate(time.Millisecond), o.Unread
	c.Date, c.earliest, c.latest = c.arrived, c.arrived.Add(-slack), c.arrived.Add(time.Since(asked)+slack)
	if !o.Made.IsZero() && o.Made.Before(c.latest) {
		c.Date = o.Made.Truncate(time.Millisecond)
		c.earliest, c.latest = c.Date.Add(slack), c.Date.Add(slack) // so that its other tries are not in its way
	}
	return c, nil
}

func (c *Change) now(ctx context.Context) (time.Time, error) {
	now, err := c.store.Keeper.Now(ctx)
	return now.Era.Label(time.Duration(now.Latest) * time.Millisecond), err
}

func (c *Change) loss() time.Time { return c.store.Board.State().LastLoss() }

// At returns the Version that a date since the last loss has.
func (c *Change) At(date time.Time) Version { return versionAt(c.loss(), date) }

// Above returns the Version of the change, given the highest of those that it replaces.
func (c *Change) Above(seen Version) Version { return max(seen+1, c.At(c.Date), c.At(c.loss())) }

// Generations returns the least generation of a statement that was made since the last loss, and the least of this change's own.
func (c *Change) Generations() (sinceLoss, own uint32) {
	loss := c.loss()
	return generationAt(loss, loss), generationAt(loss, c.Date)
}

// MayReplace fails if the change was held up, and the highest Version of those that it would replace may be of a later one.
func (c *Change) MayReplace(ctx context.Context, seen Version) error {
	if seen <= c.At(c.earliest) {
		return nil
	}
	now, err := c.now(ctx) // this machine's own clock may have stood still
	heldHere := c.unread > promptlyRead || now.Sub(c.arrived) > promptlyDone
	switch {
	case err != nil:
		return err
	case seen > c.At(now.Add(promptlyDone)): // the clocks have gone back, so it tells no date
		if c.unread > promptlyRead {
			return errUnordered
		}
		return nil
	case !heldHere && c.arrived.Sub(c.Date) <= promptlyRead:
		return nil
	case seen > c.At(c.latest):
		return ErrOvertaken
	}
	return errUnordered
}
