package past

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/store"
)

// A merge begins at a partner's first mark since its last merge ended, or where the stores started again. It ends at the next mark, or when the partner no longer lags.
// The journal's first live replica works that out from what is stored, and saves the result, so that a merge keeps its id and is counted once.

// overAfter is how long nothing must come from a partner that still lags, for what has come to be a merge of its own.
const overAfter = time.Minute

// A keeper keeps the journal, while its store is the first live replica of that partition.
type keeper struct {
	*recorder
	documents registrar
	partners  map[string]*account // nil until the journal has been read
	private   int                 // how many private records its replica held before it last read the journal
	lastEnd   Time                // see stages
}

// An account is what is stored of one partner, and what a keeper has been told of it.
type account struct {
	listed
	marks []Time // since its last merge ended, in order
	start Time   // of the stores, if that was since too
	news  news
	came  clocks // when something last may have
}

// listed is what the journal says of a partner.
type listed struct {
	ended Time  // its last merge, or zero
	open  Merge // or zero
}

func (l *listed) merging() bool { return l.open != Merge{} }

// look takes the partitions that this store leads, in order. It does nothing for a nil keeper.
func (k *keeper) look(ctx context.Context, led []store.Shard) error {
	if k == nil {
		return nil
	}
	if err := k.documents.look(ctx, k.recorder); err != nil || k.unsettled() {
		return err
	}
	if k.partners == nil {
		if err := k.takeOver(ctx); err != nil {
			return err
		}
	}
	if private := led[journalPartition].PrivateRecords(); private != k.private {
		if err := k.reread(ctx); err != nil {
			return err
		}
		k.private = private
	}
	var failures []error
	var merging []string // come last, so that a merge which ends is compared beside those that have just begun
	for _, network := range k.lags.partners() {
		if a := k.account(network); a.merging() {
			merging = append(merging, network)
		} else {
			failures = append(failures, k.settle(ctx, network, a))
		}
	}
	for _, network := range merging {
		failures = append(failures, k.settle(ctx, network, k.account(network)))
	}
	return errors.Join(failures...)
}

func (k *keeper) account(network string) *account {
	if k.partners[network] == nil {
		k.partners[network] = &account{came: k.clocks()}
	}
	return k.partners[network]
}

// takeOver assumes that another store has been told everything.
func (k *keeper) takeOver(ctx context.Context) error {
	now, err := k.record(ctx, nil)
	if err != nil {
		return err
	}
	k.partners = map[string]*account{}
	if err := k.reread(ctx); err != nil {
		k.partners = nil
		return err
	}
	for network := range store.ImportsOf(k.store, journalPartition) {
		a := k.account(network)
		k.inbox.take(network)
		a.start, a.news = k.firstStart(a.ended, now), news{Marked: true, Came: true}
		k.lags.with(network, func(l *lag) {
			if !l.current.Lasts && !a.merging() && a.start == (Time{}) { // those that saw it begin may be gone
				l.unmarked = cmp.Or(l.unmarked, later(l.current.Until, a.ended))
			}
		})
	}
	return nil
}

// firstStart returns when the stores first started together since a merge ended, or zero. No store saw whether a partner lagged until then.
func (s *Service) firstStart(ended, now Time) (first Time) {
	if start := s.resumed(now); start.Compare(ended) > 0 {
		first = start
	}
	for _, gap := range s.store.Keeper.Order().Gaps(s.store.Identity.Network) {
		// A long run before the first merge was that of a release which listed none.
		if (ended == Time{} && gap.From.MS > checkpoints.CallTimeout.Milliseconds()) || gap.From.Era <= ended.Era {
			break
		}
		if start := s.resumed(Time{Era: gap.From.Era, MS: gap.From.MS}); start.Compare(ended) > 0 {
			first = start
		}
	}
	return first
}

// reread goes on from what the journal says, whichever store saved that.
func (k *keeper) reread(ctx context.Context) error {
	all, _, err := k.readStages(ctx, false)
	if err != nil {
		return err
	}
	k.lastEnd = all.lastEnd()
	journal := map[string]listed{}
	for _, m := range all.merges() {
		l := journal[m.Network]
		if !m.over() {
			l.open = m
		} else if m.Ended.Compare(l.ended) > 0 {
			l.ended = m.Ended
		}
		journal[m.Network] = l
	}
	for network, l := range journal {
		k.account(network).listed = l
	}
	return nil
}

// bounds returns when the merge after the last ended one began, and the mark that ends it. Either may be zero.
func (a *account) bounds() (began, next Time) {
	since := slices.DeleteFunc(append([]Time{a.start}, a.marks...), func(t Time) bool { return t == Time{} || t.Compare(a.ended) < 0 })
	if began = a.open.Began; !a.merging() && len(since) > 0 {
		began = slices.MinFunc(since, Time.Compare)
	}
	if i := slices.IndexFunc(a.marks, func(t Time) bool { return t.Compare(began) > 0 }); i >= 0 && began != (Time{}) {
		next = a.marks[i]
	}
	return began, next
}

// settle brings the journal up to date with a partner's marks, and takes its last merge as far as that has come.
func (k *keeper) settle(ctx context.Context, network string, a *account) error {
	told := k.inbox.take(network)
	if a.news = a.news.and(told); told.Came || told.Returned {
		a.came = k.clocks()
	}
	var seen lag
	k.lags.with(network, func(l *lag) { seen = *l })
	if a.news.Marked || a.merging() && seen.current.Lasts {
		marks, _, err := marksQuery.AskWith(ctx, k.store, nil, store.ReadOptions{Prefer: k.FirstReplica}, Since{Network: network, After: a.ended})
		if err != nil {
			return err
		}
		a.marks, a.news.Marked = slices.SortedFunc(slices.Values(slices.Concat(marks...)), Time.Compare), false
	}
	down := cutOff(seen.last.Import)
	for {
		began, next := a.bounds()
		switch {
		case began == Time{}:
			a.news = news{Came: a.news.Came, Carried: a.news.Carried && seen.unmarked != Time{}}
			return nil
		case !a.merging():
			// This notes the import points of the cut, and has checkpoints of partitions that no store could take a snapshot of.
			if _, err := k.record(ctx, nil); err != nil {
				return err
			}
			if err := k.update(ctx, a, Merge{Network: network, Began: began}); err != nil {
				return err
			}
		case next != Time{}:
			// What a partition with no snapshot held at the mark must be in some checkpoint before the end is saved.
			if _, err := k.record(ctx, nil); err != nil {
				return err
			}
			if err := k.endAt(ctx, a, next, k.following(a, next, &seen)); err != nil {
				return err
			}
		default:
			if err := k.link(ctx, a, &seen); err != nil {
				return err
			}
			quiet := time.Since(a.came.own)
			if down {
				quiet = k.clocks().since(a.came)
			}
			if seen.current.Lasts && seen.unmarked == (Time{}) || a.news.Carried || a.open.linked() && quiet > overAfter {
				return k.end(ctx, a, seen.current)
			}
			return nil
		}
	}
}

// hasReturned reports whether a partner's link has come up since a time.
func (l *lag) hasReturned(since Time) bool {
	return !cutOff(l.last.Import) && l.down.Compare(since) >= 0
}

// following returns the merge that begins where another ends. It is saved with that end, so that no reader finds all merges ended while a backlog comes.
func (k *keeper) following(a *account, at Time, seen *lag) Merge {
	m := Merge{Network: a.open.Network, Began: at}
	if seen.hasReturned(at) {
		m.Linked = later(at, k.clocks().Time)
	}
	return m
}

// link saves that a merge's reports have begun to come, if its link has returned or it has brought anything.
// A link that stays up shows nothing, since the stores behind it may be dead.
func (k *keeper) link(ctx context.Context, a *account, seen *lag) error {
	m := a.open
	if !m.linked() && !seen.hasReturned(m.Began) && k.documents.rejudging[m.Network].Compare(m.Began) <= 0 {
		if !a.news.Came {
			return nil
		}
		brought, err := k.recordsOf(ctx, &m, checkpoints.EndOfTime, false, false)
		if a.news.Came = err != nil; brought == 0 || err != nil {
			return err
		}
	}
	if a.news.Came = false; m.linked() {
		return nil
	}
	now, err := k.now(ctx)
	if m.Linked, a.came = later(now, m.Began), k.clocks(); err != nil {
		return err
	}
	return k.update(ctx, a, m)
}

// end closes a merge with checkpoints of all that it brought. If the partner still lags, the next begins there.
func (k *keeper) end(ctx context.Context, a *account, current span) error {
	if err := k.documents.look(ctx, k.recorder); err != nil { // some may have come since this look began
		return err
	}
	at, err := k.record(ctx, nil)
	if err != nil || at.Compare(a.open.Began) <= 0 {
		return err
	}
	if !current.Lasts {
		err = k.endAt(ctx, a, at, Merge{Network: a.open.Network, Began: at})
	} else if k.stillCurrent(a.open.Network, current, at) {
		err = k.endAt(ctx, a, at)
	}
	a.news.Carried = a.news.Carried && err != nil
	return err
}

// stillCurrent reports whether a partner has not lagged since a span began. If so, this store dates its next lag no earlier than a time.
func (k *keeper) stillCurrent(network string, current span, at Time) (still bool) {
	k.lags.with(network, func(l *lag) {
		if still = l.current.Lasts && l.current.Since == current.Since; still {
			l.current.Until = later(l.current.Until, at)
		}
	})
	return still
}

func (k *keeper) endAt(ctx context.Context, a *account, at Time, next ...Merge) (err error) {
	m := a.open
	m.Linked, m.Ended = slices.MinFunc([]Time{cmp.Or(m.Linked, at), at}, Time.Compare), at
	if m.Records, err = k.recordsOf(ctx, &m, at, true, len(next) > 0); err == nil && m.Records == 0 {
		err = k.noteDocuments(ctx, &m)
	}
	if err != nil {
		return err
	}
	return k.update(ctx, a, append([]Merge{m}, next...)...)
}

// update saves some stages of a partner's merges, unless the journal has moved on since they were worked out.
func (k *keeper) update(ctx context.Context, a *account, stages ...Merge) error {
	now, err := k.now(ctx)
	if err != nil {
		return err
	}
	known := a.listed
	if err := k.reread(ctx); err != nil || a.listed != known {
		return cmp.Or(err, errors.New("the journal of merges has changed"))
	}
	if now.Era == k.lastEnd.Era {
		now.MS = max(now.MS, k.lastEnd.MS+timeline.TickMS)
	}
	var entries []record.Record
	for _, m := range stages {
		if entries, known.open = append(entries, k.mergeEntry(m, now)), m; m.over() {
			known = listed{ended: m.Ended}
		}
	}
	if err = errors.Join(k.store.Save(ctx, entries)...); err == nil {
		a.listed = known
	}
	return err
}
