package schedule

import (
	"cmp"
	"slices"
	"time"

	"example.org/entente/internal/base/threshold"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// A Want is a span that some store has offered and this one lacks.
type Want struct {
	Span  frontier.Span
	From  string    // the store that offered it
	Bytes int64     // about what it takes on a link
	News  bool      // light, so it goes ahead of its lane's backlog
	Old   bool      // it was there before the watch, or has waited long, so a summary may speak for it however light it is
	After time.Time // it is not asked for before this

	// A want of any Kind but Records is for a piece of a summary. Its Span then only names it, and is never claimed.
	Kind Kind
	Tag  any // the caller's

	Refusals int // fetches that its sender spoilt. After one it goes alone, so that it holds up no other.
	Mishaps  int // fetches that brought nothing, or could not be stored
	moves    int // fetches that were given up for a faster link
}

// Part returns the want for a part of w's span.
func (w Want) Part(span frontier.Span) Want {
	w.Bytes = int64(float64(w.Bytes) * float64(span.Len()) / float64(w.Span.Len()))
	w.Span = span
	return w
}

func (w *Want) isHistory() bool { return w.Kind == Records && (w.Old || !w.News) }

// A Job is wants of one rank that one store can serve in one call.
type Job []Want

// Spans returns what the job asks for.
func (j Job) Spans() []frontier.Span {
	spans := make([]frontier.Span, len(j))
	for i, w := range j {
		spans[i] = w.Span
	}
	return spans
}

// Size is an amount of work. A link minds its bytes, and a store its records.
type Size struct{ Records, Bytes int64 }

func (s *Size) add(w Want, sign int64) {
	const most = 1 << 40 // so that no partner's offers overflow a sum
	s.Records += sign * min(int64(w.Span.Len()), most)
	s.Bytes += sign * min(w.Bytes, most)
}

// A Claim keeps two fetches from asking for the same records. It reserves and returns
// what is lacking of a span, or returns false if some of that is reserved already.
// An overdue span has waited so long that it may be worth fetching all the same.
type Claim func(span frontier.Span, overdue bool) ([]frontier.Span, bool)

// A Queue is wants in the order in which to fetch them. Its zero value is empty.
type Queue struct {
	lines [ranks + 1]line // the last is withheld
	size  Size
	own   int64 // the bytes of it that are records of origin

	origin  string // of the logs that places speak of
	places  Places
	relayed map[string]*Places // by origin
	history [record.Partitions]Backlog
	offered map[string]*[record.Partitions]int64 // the bytes of that, by origin
}

// A line is the wants of one rank.
type line struct {
	wants  []Want
	bytes  int64
	sorted bool
}

// Put adds a want.
func (q *Queue) Put(w Want) {
	l := &q.lines[q.rank(&w)]
	l.wants, l.sorted = append(l.wants, w), false
	q.count(l, w, 1)
}

func (q *Queue) count(l *line, w Want, sign int64) {
	before := q.size.Bytes
	q.size.add(w, sign)
	l.bytes += q.size.Bytes - before
	if w.Kind == Records && w.Span.Log.Origin == q.origin {
		q.own += q.size.Bytes - before
	}
	q.history[w.Span.Log.Partition].add(w, q.size.Bytes-before)
	if origin := w.Span.Log.Origin; w.isHistory() {
		if q.offered == nil {
			q.offered = map[string]*[record.Partitions]int64{}
		}
		if q.offered[origin] == nil {
			q.offered[origin] = new([record.Partitions]int64)
		}
		q.offered[origin][w.Span.Log.Partition] += q.size.Bytes - before
	}
}

// Drop removes wants.
func (q *Queue) Drop(unwanted func(Want) bool) {
	q.remove(func(_ rank, w *Want) bool { return unwanted(*w) })
}

// remove returns the wants that it takes out. The others keep their order.
func (q *Queue) remove(which func(rank, *Want) bool) (removed []Want) {
	for r := range q.lines {
		l, kept := &q.lines[r], 0
		for i := range l.wants {
			if w := &l.wants[i]; which(rank(r), w) {
				q.count(l, *w, -1)
				removed = append(removed, *w)
			} else if kept++; kept <= i {
				l.wants[kept-1] = *w
			}
		}
		l.wants = slices.Delete(l.wants, kept, len(l.wants))
	}
	return removed
}

// Len returns the number of wants.
func (q *Queue) Len() (n int) {
	for _, l := range q.lines {
		n += len(l.wants)
	}
	return n
}

// Take removes and claims the most pressing job, up to the want that fills either
// part of the budget. It returns nil if nothing can be asked for now.
func (q *Queue) Take(now time.Time, budget Size, claim Claim) Job {
	for r := range ranks {
		if j := q.take(now, r, budget, claim, func(string) bool { return true }); j != nil {
			return j
		}
	}
	return nil
}

// claimPatience is how long a want yields to whoever has claimed it. That one may
// never deliver: a partner can offer another's log and then dawdle.
const claimPatience = time.Minute

func (q *Queue) take(now time.Time, r rank, budget Size, claim Claim, reaches func(from string) bool) (j Job) {
	const mostSpans = 512
	l := &q.lines[r]
	l.sort(q.origin)
	var passed []Want
	var size Size
	seen := 0
	for ; seen < len(l.wants) && size.Records < budget.Records && size.Bytes < budget.Bytes && len(j) < mostSpans; seen++ {
		w := l.wants[seen]
		if w.After.After(now) || j == nil && !reaches(w.From) || j != nil && (w.From != j[0].From || w.Refusals+j[0].Refusals > 0) {
			passed = append(passed, w)
			continue
		}
		if j != nil && w.Bytes > budget.Bytes {
			break // it would keep the others waiting
		}
		spans, ok := []frontier.Span{w.Span}, true
		if w.Kind == Records {
			spans, ok = claim(w.Span, now.Sub(w.After) > claimPatience)
		}
		if !ok {
			passed = append(passed, w)
			continue
		}
		q.count(l, w, -1)
		for _, span := range spans {
			j = append(j, w.Part(span))
			size.add(j[len(j)-1], 1)
		}
	}
	// Closing the gap from the front costs what was looked at, however long the line is.
	l.wants = l.wants[seen-len(passed):]
	copy(l.wants, passed)
	return j
}

// sort keeps each partition together, so that its facts are judged once. In a backlog
// large partitions go first, so that the links finish together. In news small ones do.
// Whatever has failed is tried again first, so that a lasting fault is soon told from a passing one.
//
// The small spans that a partner relays go before the rest, by origin, since only those of one origin can share a body and its names.
func (l *line) sort(partner string) {
	if l.sorted || len(l.wants) == 0 {
		return
	}
	var sizes [record.Partitions]Size
	sign := int64(-1)
	if l.wants[0].News {
		sign = 1
	}
	for _, w := range l.wants {
		sizes[w.Span.Log.Partition].add(w, sign)
	}
	// A county's line has tens of thousands of wants, which are too large to be swapped about.
	type key struct {
		shares           string
		total, bytes     int64
		index            int32
		partition, tried uint8
	}
	keys := make([]key, len(l.wants))
	for i := range l.wants {
		w := &l.wants[i]
		p := w.Span.Log.Partition
		keys[i] = key{w.sharesBodyWith(partner), sizes[p].Bytes, w.Bytes, int32(i), uint8(p), uint8(min(w.Refusals+w.Mishaps, 1))}
	}
	slices.SortFunc(keys, func(x, y key) int {
		if x.tried != y.tried || x.shares != y.shares {
			return cmp.Or(cmp.Compare(y.tried, x.tried), cmp.Compare(y.shares, x.shares))
		}
		return cmp.Or(cmp.Compare(x.total, y.total), cmp.Compare(x.partition, y.partition), cmp.Compare(x.bytes, y.bytes), cmp.Compare(x.index, y.index))
	})
	wants := make([]Want, len(keys), cap(l.wants))
	for i, k := range keys {
		wants[i] = l.wants[k.index]
	}
	l.wants = wants
	l.sorted = true
}

// sharesBodyWith returns the origin of a small span that a partner relays, and otherwise "".
func (w *Want) sharesBodyWith(partner string) string {
	if partner == "" || w.Span.Log.Origin == partner || w.Kind != Records || w.Span.Len() >= threshold.ManyRecords {
		return ""
	}
	return w.Span.Log.Origin
}

// UsualBytes is what a span is taken to weigh when its holder has not said.
func UsualBytes(span frontier.Span) int64 { return 8 * int64(span.Len()) }
