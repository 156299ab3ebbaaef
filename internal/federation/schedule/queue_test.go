package schedule

import (
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

func want(p record.Partition, lane frontier.Lane, records uint64, bytes int64) Want {
	return Want{Span: frontier.Span{Log: frontier.Log{Partition: p, Lane: lane}, Range: frontier.Range{To: records}}, From: "far", Bytes: bytes}
}

func free(span frontier.Span, _ bool) ([]frontier.Span, bool) { return []frontier.Span{span}, true }

// drain returns the partitions of each job in turn.
func drain(budget Size, wants ...Want) (jobs [][]record.Partition) {
	var q Queue
	for _, w := range wants {
		q.Put(w)
	}
	for j := q.Take(time.Time{}, budget, free); j != nil; j = q.Take(time.Time{}, budget, free) {
		var parts []record.Partition
		for _, w := range j {
			parts = append(parts, w.Span.Log.Partition)
		}
		jobs = append(jobs, parts)
	}
	return jobs
}

func TestJobs(t *testing.T) {
	with := func(w Want, change func(*Want)) Want { change(&w); return w }
	news := func(w *Want) { w.News = true }
	small := func(p record.Partition) Want { return want(p, frontier.Bulk, 1, 10) }
	for name, c := range map[string]struct {
		wants []Want
		jobs  [][]record.Partition
	}{
		"urgent first, and news before each backlog": {
			[]Want{small(1), with(small(2), news), want(3, frontier.Urgent, 1, 10), with(want(4, frontier.Urgent, 1, 10), news)},
			[][]record.Partition{{4}, {3}, {2}, {1}},
		},
		"cut by bytes": {
			[]Want{want(1, frontier.Bulk, 1, 600), want(2, frontier.Bulk, 1, 700), want(3, frontier.Bulk, 1, 800)},
			[][]record.Partition{{3, 2}, {1}},
		},
		"cut by records": {[]Want{want(1, frontier.Bulk, 100, 10), small(2)}, [][]record.Partition{{1}, {2}}},
		"a heavy span keeps no light one waiting": {[]Want{small(1), want(1, frontier.Bulk, 1, 5000)}, [][]record.Partition{{1}, {1}}},
		"one sender a job":                        {[]Want{small(1), with(small(2), func(w *Want) { w.From = "other" }), small(3)}, [][]record.Partition{{1, 3}, {2}}},
		"what was refused goes first, alone":      {[]Want{small(1), with(small(2), func(w *Want) { w.Refusals = 1 }), small(3)}, [][]record.Partition{{2}, {1, 3}}},
		"not before its time":                     {[]Want{with(small(1), func(w *Want) { w.After = time.Unix(1, 0) }), small(2)}, [][]record.Partition{{2}}},
	} {
		if got := drain(Size{Records: 100, Bytes: 1000}, c.wants...); !slices.EqualFunc(got, c.jobs, slices.Equal) {
			t.Errorf("%s: got %v, want %v", name, got, c.jobs)
		}
	}
}

func TestAClaimedWantWaitsUntilItIsOverdue(t *testing.T) {
	var q Queue
	q.Put(want(1, frontier.Bulk, 100, 1000))
	lateHalf := func(span frontier.Span, overdue bool) ([]frontier.Span, bool) {
		span.Range.From = 50
		return []frontier.Span{span}, overdue
	}
	budget := Size{Records: 1, Bytes: 1}
	if j := q.Take(time.Time{}.Add(claimPatience), budget, lateHalf); j != nil || q.Len() != 1 {
		t.Fatalf("got %v, and %d wants are left", j, q.Len())
	}
	if j := q.Take(time.Time{}.Add(2*claimPatience), budget, lateHalf); len(j) != 1 || j[0].Bytes != 500 || q.size != (Size{}) {
		t.Errorf("got %v, and %v is left", j, q.size)
	}
}

func TestPlaces(t *testing.T) {
	var s Scheduler
	old := want(0, frontier.Bulk, 1, 10)
	old.News, old.Old = true, true
	news, rows := old, old
	news.Old, news.Span.Log.Partition = false, 1
	rows.Kind, rows.Span.Log.Partition = OtherRows, 2
	for _, w := range []Want{old, news, rows, want(3, frontier.Bulk, 1, 10), want(4, frontier.Bulk, 1, 10), want(5, frontier.Urgent, 1, 10), want(6, frontier.Urgent, 1, 10)} {
		s.Put(w)
	}
	s.Place("", &Places{0: Deferred, 1: Deferred, 2: Deferred, 3: Withheld, 4: Hastened, 5: Halved, 6: Deferred}, nil)
	var got []record.Partition
	for j := s.Take(time.Time{}, Size{1, 1}, free); j != nil; j = s.Take(time.Time{}, Size{1, 1}, free) {
		got = append(got, j[0].Span.Log.Partition)
	}
	if want := []record.Partition{4, 5, 1, 2, 6, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestHastenedHistoryWaitsForTheUrgentTierAndPatches(t *testing.T) {
	var s Scheduler
	for p, kind := range []Kind{OtherRows, Records, Patch, UrgentRows} {
		w := want(record.Partition(p), frontier.Bulk, 1, 10)
		w.Kind = kind
		s.Put(w)
	}
	s.Place("", &Places{1: Hastened}, nil)
	var got []Kind
	for j := s.Take(time.Time{}, Size{1, 1}, free); j != nil; j = s.Take(time.Time{}, Size{1, 1}, free) {
		got = append(got, j[0].Kind)
	}
	if want := []Kind{UrgentRows, Patch, Records, OtherRows}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
