package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"time"

	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
)

// Flush sends the outbox until it is empty. It calls settled, if not nil, for each
// entry that is saved or refused for good. After an error the rest stay in the outbox.
//
// Entries go in order, but none holds up the others. One that is heavy, or that could
// not be saved before, is put off: it goes after those that are waiting behind it.
// If many wait, warnings and tighter limits go first, with the earlier entries on their facts.
// A warning does not wait for an earlier entry on its fact that a store has put off.
func (d *Device) Flush(ctx context.Context, settled func(*Entry, Result)) error {
	d.flushing.Lock()
	defer d.flushing.Unlock()
	f := &flush{Device: d, settled: settled}
	if f.pager, _ = d.outbox.(Pager); f.pager == nil {
		f.pager, d.scanned = &frontPager{Outbox: d.outbox}, 0 // its places last for one flush
	}
	for {
		found, err := f.sweep(ctx)
		if err == nil || unavailable(err) {
			err = cmp.Or(f.pressAgain(ctx), err)
		}
		if err != nil {
			return err
		}
		tried, err := f.catchUp(ctx)
		if err != nil {
			return err
		}
		if !found && f.prompt.behind == nil {
			d.retried, d.broken, d.scanned = nil, nil, 0 // something else may have settled them
		}
		switch {
		case tried, found && f.unsaved == nil:
		case f.unsaved == nil || f.rounds == maxRounds-1 || tooLarge(f.unsaved) || !host.Sleep(ctx, Backoff(f.rounds, nil)):
			return f.unsaved
		default:
			f.late, f.rounds = lane{}, f.rounds+1
		}
	}
}

// Unsaved is Flush's error when it has sent all that it could, and some entry is to be sent again later.
type Unsaved struct {
	Thing string
	Cause error
}

func (u *Unsaved) Error() string { return fmt.Sprintf("save %.80q: %v", u.Thing, u.Cause) }
func (u *Unsaved) Unwrap() error { return u.Cause }

// A flush is one call of Flush. It goes through the outbox in two lanes.
type flush struct {
	*Device
	pager   Pager
	settled func(*Entry, Result)

	prompt  lane  // takes all that is not put off
	late    lane  // follows it, and takes the rest
	unsaved error // why some entry stays
	rounds  int   // that the late lane has finished
	failed  int   // batches in a row of which nothing was saved

	refusals  int       // of batches in a row, by full stores
	refusedAt time.Time // when the first of those was sent

	long       bool // see isLong; of the prompt lane's last page
	hasLooked  bool // for the treaty
	hasPressed bool // see pressAgain
}

// mostFailed is how many batches in a row suggest that the whole network is unavailable, and not just their partitions.
const mostFailed = 3

// A lane is a way through the outbox, from its front.
type lane struct {
	after uint64 // the place of the last entry that it has sent or left behind
	// behind has the things of the entries that it has left, and whether one of those may be home-only.
	behind map[string]bool
	facts  map[voice]bool // of the small ones among them
	// secrets are those of them that are home-only or may become so. bulletins has those that home-only ones tell, or ones that wait for such.
	secrets   map[number]bool
	bulletins map[string]bool
}

// A voice is one witness's reports on a fact, in one boot.
type voice struct{ boot, witness, thing, attribute string }

func voiceOf(e *Entry) voice { return voice{e.Boot, e.Witness, e.Thing, e.Attribute} }

// An entry of up to smallBytes is taken not to fail for its size, so the later ones on its fact lose nothing by waiting for it.
const smallBytes = 2 << 10

// leans reports whether a store reads the entry in the light of earlier ones on its thing.
func leans(e *Entry) bool {
	return e.Withdrawn || e.Repeats != nil || e.Ruling != nil || e.Bulletin != "" || len(e.Cites) > 0
}

// speaks reports whether a store may keep an entry at home for what it says of other reports.
func speaks(e *Entry) bool {
	return leans(e) || homeonly.IDsIn(e.Note) != nil || homeonly.IDsIn(e.Value.Text) != nil
}

// A number is how one entry names another that is unsent, on any thing. Only a store can give a home-only report its id.
type number struct {
	boot string
	seq  uint64
}

func (l *lane) isNamedBy(e *Entry) bool {
	return e.Repeats != nil && l.secrets[number{e.Repeats.Boot, e.Repeats.Seq}] ||
		len(e.Cites) > 0 && slices.ContainsFunc(record.References(e.Cites), func(r record.Reference) bool { return l.secrets[number{r.Boot, r.Seq}] })
}

func (l *lane) leave(e *Entry) {
	if l.behind == nil {
		l.behind, l.facts, l.secrets, l.bulletins = map[string]bool{}, map[voice]bool{}, map[number]bool{}, map[string]bool{}
	}
	if e.Bulletin != "" && (e.HomeOnly || l.mayKeepHome(e)) {
		l.bulletins[record.Fold(e.Bulletin)] = true
	}
	if sizeOf(e) <= smallBytes && !l.mayKeepHome(e) { // or it may be waiting for a heavy one
		l.facts[voiceOf(e)] = true
	}
	thing := record.FoldThing(e.Thing)
	l.behind[thing] = l.behind[thing] || e.HomeOnly || leans(e) && !e.Withdrawn
	if e.HomeOnly || speaks(e) {
		l.secrets[number{e.Boot, e.Seq}] = true
	}
}

// mustFollow reports whether an entry would overtake one that it corrects, or that decides if it may leave the network.
func (l *lane) mustFollow(e *Entry) bool { return l.facts[voiceOf(e)] || l.mayKeepHome(e) }

func (l *lane) mayKeepHome(e *Entry) bool {
	switch {
	case l.behind == nil || !leans(e):
		return false
	case l.isNamedBy(e), l.bulletins[record.Fold(e.Bulletin)] && !e.Withdrawn: // a bulletin may have been told under a linked id
		return true
	}
	secret, left := l.behind[record.FoldThing(e.Thing)]
	return secret || left && e.Withdrawn
}

// next returns the lane's next batch from a page, and leaves behind the entries before it.
// No entry that it must skip is in the batch, and none that it would rather not begins it.
func (l *lane) next(p *Stretch, size *batchSize, skip, ratherNot func(*Entry) bool) (s selection) {
	from := 0
	stays := func(e *Entry) bool { return skip(e) || l.mustFollow(e) }
	for ; from < len(p.Entries) && (stays(&p.Entries[from]) || ratherNot(&p.Entries[from])); from++ {
		l.leave(&p.Entries[from])
		l.after = p.Places[from]
	}
	if from == len(p.Entries) {
		return s
	}
	s.at, s.bytes = size.choose(p.Entries[from:], stays)
	if last := from + s.at[len(s.at)-1]; last-from+1 == len(s.at) {
		s.entries = p.Entries[from : last+1]
	}
	for i := range s.at {
		if s.at[i] += from; s.at[i] == from+i {
			s.through = p.Places[from+i]
		}
		if len(s.entries) == i {
			s.entries = append(s.entries, p.Entries[s.at[i]])
		}
	}
	return s
}

// A selection is the entries of a page that make one batch.
type selection struct {
	entries []Entry
	at      []int  // where each is in the page
	through uint64 // the place up to which it leaves none out
	bytes   int
}

// An entrySet holds digests of entries, and of their things. One that is taken for another is only sent later.
type entrySet map[uint64]bool

func keyOf(e *Entry) uint64   { return maphash.Comparable(rankSeed, [2]string{e.Boot, e.Thing}) + e.Seq }
func thingOf(e *Entry) uint64 { return maphash.String(rankSeed, e.Thing) }

func (s *entrySet) has(e *Entry) bool      { return len(*s) > 0 && (*s)[keyOf(e)] }
func (s *entrySet) hasThing(e *Entry) bool { return len(*s) > 0 && (*s)[thingOf(e)] }

func (s *entrySet) add(e *Entry) {
	if *s == nil {
		*s = entrySet{}
	}
	// What keeps a light entry waiting is most often its thing's partition.
	if (*s)[keyOf(e)] = true; !heavy(e) && !leans(e) {
		(*s)[thingOf(e)] = true
	}
}

func (s *entrySet) remove(e *Entry) {
	if len(*s) > 0 {
		delete(*s, keyOf(e))
		delete(*s, thingOf(e))
	}
}

// sweep sends what is not put off, as far as the outbox went when its end came in sight.
func (f *flush) sweep(ctx context.Context) (found bool, _ error) {
	putOff := func(e *Entry) bool { return heavy(e) || f.retried.has(e) }
	for end := ^uint64(0); f.prompt.after < end; found = true {
		if f.long || f.mayStrand() {
			if err := f.overtake(ctx); err != nil {
				return true, err
			}
		}
		p, err := f.page(&f.prompt, end)
		if err != nil || len(p.Entries) == 0 {
			return found, err
		}
		was := f.long
		if f.long = !f.inOrder && isLong(p); f.long && !was {
			continue
		}
		if !p.More {
			end = p.Places[len(p.Places)-1]
		}
		if s := f.prompt.next(p, &f.size, putOff, f.retried.hasThing); s.entries != nil {
			if err := f.send(ctx, &f.prompt, s, p.Now); err != nil {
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
		s := f.late.next(p, &f.size, f.broken.has, f.broken.hasThing)
		if s.entries == nil {
			continue
		}
		if err = f.send(ctx, &f.late, s, p.Now); err != nil && (heavy(&s.entries[0]) || unavailable(err)) {
			for i := range s.entries {
				f.broken.add(&s.entries[i])
			}
		}
		return true, err
	}
	return false, nil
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

// send makes a batch and settles its entries. If it is too large, or the stores are full, the lane stays where it is.
func (f *flush) send(ctx context.Context, l *lane, s selection, now time.Time) error {
	entries := s.entries
	batch, err := f.batch(entries, now)
	if err != nil {
		return err
	}
	start := time.Now()
	// To ask again at once would keep the others waiting.
	receipt, err := f.client.report(ctx, batch, persistence{once: true, yields: !f.inOrder})
	f.size.learn(len(entries), s.bytes, time.Since(start), f.client.timeout, err)
	if !overloaded(err) {
		f.refusals = 0
	}
	switch {
	case overloaded(err) && !f.inOrder:
		return f.awaitRoom(ctx, start, err)
	case tooLarge(err) && len(entries) > 1:
		return nil
	case tooLarge(err):
		// Only a store's refusal is final. A proxy's limit may be raised, or there may be another way.
		err = fmt.Errorf("too large for the way to the stores: %w", err)
		receipt = &Receipt{Results: []Result{{Error: err.Error(), Retry: !Refused(err)}}}
	case unavailable(err):
		// A store says so, too, when the batch has nothing but reports that must wait.
		for i := range entries {
			f.putOff(l, &entries[i])
		}
		if l.after, f.failed = s.through, f.failed+1; f.failed < mostFailed && host.Sleep(ctx, Backoff(f.failed, err)) {
			f.unsaved = &Unsaved{entries[0].Thing, err}
			return nil
		}
		return err
	case err != nil:
		return err
	}
	f.failed = 0
	for i, result := range receipt.Results {
		if e := &entries[i]; result.Retry {
			f.putOff(l, e)
			f.unsaved = &Unsaved{e.Thing, cmp.Or(err, errors.New(result.Error))}
		} else {
			f.retried.remove(e)
			if f.settled != nil {
				f.settled(e, result)
			}
		}
	}
	if l.after = s.through; len(f.retried) == 0 {
		f.unsaved = nil
	}
	return errors.Join(f.pager.Settle(spread(receipt.Results, s.at)), f.hold(receipt.TimeToken))
}

// awaitRoom waits after full stores have refused a batch, unless they have done so for the client's whole timeout.
// The next batch is chosen afresh, since a warning may have been made meanwhile.
func (f *flush) awaitRoom(ctx context.Context, sent time.Time, refusal error) error {
	if f.refusals == 0 {
		f.refusedAt = sent
	}
	pause := Backoff(f.refusals, refusal)
	if f.refusals++; time.Since(f.refusedAt)+pause > f.client.timeout || !host.Sleep(ctx, pause) {
		return refusal
	}
	return nil
}

func (f *flush) putOff(l *lane, e *Entry) {
	f.retried.add(e)
	l.leave(e)
}

func unavailable(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && !e.foreign && e.Status >= http.StatusInternalServerError
}

// spread returns results for Settle, given where each belongs. The entries between them are left alone.
func spread(results []Result, at []int) []Result {
	if at[len(at)-1] == len(at)-1 {
		return results
	}
	all := keeping(at[len(at)-1] + 1)
	for i, r := range results {
		all[at[i]] = r
	}
	return all
}

func keeping(n int) []Result { return slices.Repeat([]Result{{Error: "not sent yet", Retry: true}}, n) }
