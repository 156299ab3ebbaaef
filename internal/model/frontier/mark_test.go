package frontier

import (
	"slices"
	"testing"
)

func TestAFrontierSaysWhichRecordsAreMarked(t *testing.T) {
	for _, lane := range []Lane{Urgent, Bulk, Bulk.Apart(MostApart - 1)} {
		log := Log{Origin: "a", Life: 7, Partition: 3, Lane: lane}
		span := func(from, to uint64) Span { return Span{Log: log, Range: Range{From: from, To: to}} }
		written := Span{Log: Log{Origin: "a", Life: 7, Partition: 3, Lane: Home}, Range: Range{To: 9}}
		marks := []Span{span(0, 2).MarksIn(Home), span(5, 6).MarksIn(Home), span(1, 2).MarksIn(Private)}
		if written.IsMarks() || slices.ContainsFunc(marks, func(s Span) bool { return !s.Valid() || !s.IsMarks() }) {
			t.Errorf("%v and %v are mistaken", written, marks)
		}
		held := Of(marks, []Span{span(0, 9), written})
		recalled := held.Marked(Home).Without(held.Marked(Private))
		if got, want := held.Without(recalled).Held(log), (Ranges{{From: 1, To: 5}, {From: 6, To: 9}}); !slices.Equal(got, want) {
			t.Errorf("of lane %d, %v is left, want %v", lane, got, want)
		}
		if !held.Without(nil).Is(held) || !held.Without(Of([]Span{span(9, 10)})).Is(held) {
			t.Error("a frontier is copied though nothing is taken out")
		}
	}
}
