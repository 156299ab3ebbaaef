package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"entente/internal/record"
)

// Flush sends the outbox until it is empty. It calls settled, if not nil, for each
// entry that is saved or refused for good. After an error the rest stay in the outbox.
//
// Entries go in order, but none holds up the others. One that is heavy, or that could
// not be saved before, is put off: it goes after those that are waiting behind it.
func (d *Device) Flush(ctx context.Context, settled func(*Entry, Result)) error {
	d.flushing.Lock()
	defer d.flushing.Unlock()
	f := &flush{Device: d, settled: settled}
	if f.pager, _ = d.outbox.(Pager); f.pager == nil {
		f.pager = &frontPager{Outbox: d.outbox}
	}
	for {
		found, err := f.sweep(ctx)
		if err != nil {
			return err
		}
		tried, err := f.catchUp(ctx)
		if err != nil {
			return err
		}
		if !found && f.prompt.behind == nil {
			d.retried, d.broken = nil, nil // something else may have settled them
		}
		if !tried && (!found || f.unsaved != nil) {
			return f.unsaved
		}
	}
}

// Unsaved is Flush's error when it has sent all that it could, and some entry is to be sent again later.
type Unsaved struct{ Thing, Cause string }

func (u *Unsaved) Error() string { return fmt.Sprintf("save %.80q: %s", u.Thing, u.Cause) }

// A flush is one call of Flush. It goes through the outbox in two lanes.
type flush struct {
	*Device
	pager   Pager
	settled func(*Entry, Result)

	prompt  lane  // takes all that is not put off
	late    lane  // follows it, and takes the rest
	unsaved error // why some entry stays
}

// A lane is a way through the outbox, from its front.
type lane struct {
	after uint64 // the place of the last entry that it has sent or left behind
	// behind has the things of the entries that it has left, and whether one of those may be home-only.
	behind map[string]bool
}

// leans reports whether a store reads the entry in the light of earlier ones on its thing.
func leans(e *Entry) bool {
	return e.Withdrawn || e.Repeats != nil || e.Ruling != nil || e.Bulletin != "" || len(e.Cites) > 0
}

func (l *lane) leave(e *Entry) {
	if l.behind == nil {
		l.behind = map[string]bool{}
	}
	thing := record.FoldThing(e.Thing)
	l.behind[thing] = l.behind[thing] || e.HomeOnly || leans(e) && !e.Withdrawn
}

// mustFollow reports whether an entry would overtake one that decides if it may leave the network.
func (l *lane) mustFollow(e *Entry) bool {
	if l.behind == nil || !leans(e) {
		return false
	}
	secret, left := l.behind[record.FoldThing(e.Thing)]
	return secret || left && e.Withdrawn
}

// next returns the lane's next batch from a page, and leaves behind the entries before it.
func (l *lane) next(p *Stretch, size *batchSize, skip func(*Entry) bool) (from, to, bytes int) {
	stays := func(e *Entry) bool { return skip(e) || l.mustFollow(e) }
	for ; from < len(p.Entries) && stays(&p.Entries[from]); from++ {
		l.leave(&p.Entries[from])
		l.after = p.Places[from]
	}
	count, bytes := size.choose(p.Entries[from:], stays)
	return from, from + count, bytes
}

// An entryKey tells a device's entries apart.
type entryKey struct {
	boot, thing string
	seq         uint64
}

func keyOf(e *Entry) entryKey { return entryKey{e.Boot, e.Thing, e.Seq} }

// sweep sends what is not put off, as far as the outbox went when its end came in sight.
func (f *flush) sweep(ctx context.Context) (found bool, _ error) {
	putOff := func(e *Entry) bool { return heavy(e) || f.retried[keyOf(e)] }
	for end := ^uint64(0); f.prompt.after < end; found = true {
		p, err := f.page(&f.prompt, end)
		if err != nil || len(p.Entries) == 0 {
			return found, err
		}
		if !p.More {
			end = p.Places[len(p.Places)-1]
		}
		if from, to, bytes := f.prompt.next(p, &f.size, putOff); from < to {
			if err := f.send(ctx, &f.prompt, p, from, to, bytes); err != nil {
				return true, err
			}
		}
	}
	return found, nil
}

// catchUp sends one batch of what has been put off, and reports whether there was one.
func (f *flush) catchUp(ctx context.Context) (tried bool, _ error) {
	for f.prompt.behind != nil {
		p, err := f.page(&f.late, f.prompt.after)
		switch {
		case err != nil:
			return false, err
		case len(p.Entries) == 0 && f.broken == nil:
			return false, nil
		case len(p.Entries) == 0: // the others have had their turn
			f.broken, f.late = nil, lane{}
			continue
		}
		from, to, bytes := f.late.next(p, &f.size, func(e *Entry) bool { return f.broken[keyOf(e)] })
		if from == to {
			continue
		}
		if err = f.send(ctx, &f.late, p, from, to, bytes); err != nil && heavy(&p.Entries[from]) {
			f.broken = with(f.broken, keyOf(&p.Entries[from]))
		}
		return true, err
	}
	return false, nil
}

func with(set map[entryKey]bool, key entryKey) map[entryKey]bool {
	if set == nil {
		set = map[entryKey]bool{}
	}
	set[key] = true
	return set
}

// page returns the entries that a lane comes to next, up to a place.
func (f *flush) page(l *lane, end uint64) (*Stretch, error) {
	p, err := f.pager.Page(l.after, max(f.size.rows, leastPage))
	if n, last := slices.BinarySearch(p.Places, end); last {
		p.Entries, p.Places = p.Entries[:n+1], p.Places[:n+1]
	} else {
		p.Entries, p.Places = p.Entries[:n], p.Places[:n]
	}
	return &p, err
}

// send makes one batch of a run of a page's entries, and settles them. If it is too large, the lane stays where it is.
func (f *flush) send(ctx context.Context, l *lane, p *Stretch, from, to, bytes int) error {
	entries := p.Entries[from:to]
	batch, err := f.batch(entries, p.Now)
	if err != nil {
		return err
	}
	report := f.client.Report
	if len(f.retried) > 0 {
		report = f.client.report // to ask again at once would only keep the others waiting
	}
	start := time.Now()
	receipt, err := report(ctx, batch)
	f.size.learn(len(entries), bytes, time.Since(start), f.client.timeout, err)
	switch {
	case tooLarge(err) && len(entries) > 1:
		return nil
	case tooLarge(err):
		// Only a store's refusal is final. A proxy's limit may be raised, or there may be another way.
		receipt = &Receipt{Results: []Result{{Error: "too large for the way to the stores: " + err.Error(), Retry: !Refused(err)}}}
	case err != nil:
		return err
	}
	for i, result := range receipt.Results {
		e := &entries[i]
		if result.Retry {
			f.unsaved, f.retried = &Unsaved{e.Thing, result.Error}, with(f.retried, keyOf(e))
			l.leave(e)
			continue
		}
		if delete(f.retried, keyOf(e)); f.settled != nil {
			f.settled(e, result)
		}
	}
	if l.after = p.Places[to-1]; len(f.retried) == 0 {
		f.unsaved = nil
	}
	return errors.Join(f.pager.Settle(afterKeeping(from, receipt.Results)), f.hold(receipt.TimeToken))
}

// afterKeeping returns results for Settle that leave the first n entries alone.
func afterKeeping(n int, results []Result) []Result {
	if n == 0 {
		return results
	}
	return append(slices.Repeat([]Result{{Error: "not sent yet", Retry: true}}, n), results...)
}
