package timekeeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/uptime"
)

// No clock outlives its process, but a machine's counter runs until it reboots. So a gap between eras can be measured if
// most of the old committee's machines stayed up. One that was frozen or restored keeps its boot, so their counters must agree.

// An anchor ties an era's time to a member's machine.
type anchor struct {
	Era     era
	Time    interval
	Counter uptime.Reading
}

// anchorsKept allows for eras that were founded at once, or that ended as they began.
const anchorsKept = 4

// counterAt returns what the machine's counter read at a moment of this store's clock. Its Boot is empty if there is no such counter.
func (k *Keeper) counterAt(mono time.Duration) (counter uptime.Reading) {
	if clock, ok := k.c.Clock.(uptime.Rooted); ok {
		counter = clock.Zero()
		counter.Elapsed += mono
	}
	return counter
}

// noteAnchor follows each poll of an era. The caller holds k.mu.
func (k *Keeper) noteAnchor(t *track) {
	a := anchor{era{ID: t.era.ID, Members: t.era.Members}, t.anchor, k.counterAt(t.anchoredAt)}
	switch i := k.anchorOf(a.Era.ID); {
	case a.Counter.Boot == "":
	case i < 0:
		k.anchors, k.unsaved = append(k.anchors[max(len(k.anchors)+1-anchorsKept, 0):], a), true
	case a.Time.width() <= time.Second:
		k.anchors[i] = a
	}
}

func (k *Keeper) anchorOf(id record.Era) int {
	return slices.IndexFunc(k.anchors, func(a anchor) bool { return a.Era.ID == id })
}

// reckonCall asks what an era that has ended would read by now. The answer is nil if the machine's counter cannot tell.
const reckonCall rpc.Method[record.Era, *interval] = "time/reckon"

func (k *Keeper) serveReckon(_ context.Context, id record.Era) (reckoned *interval, _ error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i, now := k.anchorOf(id), k.counterAt(k.c.Clock.Mono()); i >= 0 {
		if a := k.anchors[i]; a.Counter.Boot == now.Boot && a.Counter.Elapsed <= now.Elapsed {
			reckoned = new(a.Time.after(now.Elapsed - a.Counter.Elapsed))
		}
	}
	return reckoned, nil
}

// measureGaps relates an era both ways to each that it follows, where the counters allow.
func (k *Keeper) measureGaps(ctx context.Context, e era) {
	for _, m := range e.After {
		// A crossing that starts from the earlier era says that the stores were stopped between the two.
		c, members := timeline.Crossing{A: k.key(m.Era), B: k.key(e.ID)}, k.anchoredMembers(m.Era)
		if len(members) < 2 || !k.Order().Wants(c) {
			continue
		}
		var reckoned []interval
		before := k.read(ctx, e.ID, e.Members, style{patience: tight})
		gather(ctx, ask(ctx, k, ctx.Done(), members, reckonCall, k.serveReckon, m.Era), tight, func(r reply[*interval]) (enough, done bool) {
			if r.err == nil && r.resp != nil {
				reckoned = append(reckoned, *r.resp)
			}
			return len(reckoned) >= placement.Majority(len(members)), false
		})
		after := k.read(ctx, e.ID, e.Members, style{patience: tight})
		if !before.ok() || !after.ok() {
			return
		}
		own := interval{before.agreed().Lo, after.agreed().Hi}
		if then, agreed := agreedReckoning(reckoned, len(members), own.width()+margin); agreed && own.width() <= callTimeout && then.Hi >= m.At {
			a, b := then.reading(m.Era), own.reading(e.ID)
			c.Sent, c.Back, c.Earliest, c.Latest = a.Earliest, a.Latest, b.Earliest, b.Latest
			k.recordAtHome(ctx, k.succession(m, e), c)
		}
	}
}

func (k *Keeper) anchoredMembers(id record.Era) []string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := k.anchorOf(id); i >= 0 {
		return k.anchors[i].Era.Members
	}
	return nil
}

// agreedReckoning spans a majority of a committee whose reckonings lie within slack of each other.
// It spans any later ones too, since machines that were frozen together agree.
func agreedReckoning(all []interval, size int, slack time.Duration) (_ interval, agreed bool) {
	byHi := func(a, b interval) int { return cmp.Compare(a.Hi, b.Hi) }
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.Lo, b.Lo) })
	for n := placement.Majority(size); len(all) >= n; all = all[1:] {
		if all[n-1].Lo <= slices.MinFunc(all[:n], byHi).Hi+slack {
			return interval{all[0].Lo, slices.MaxFunc(all, byHi).Hi}, true
		}
	}
	return interval{}, false
}
