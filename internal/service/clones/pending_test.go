package clones

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/testkit/memdisk"
)

func runOf(source string, thing int, seq uint64) *run {
	return &run{Stream: stream{Source: source, Witness: strconv.Itoa(thing)}, Marks: []mark{{Seq: seq}}}
}

func noneSaved(*run) bool { return false }

// refusals returns those of some runs, which meet no saved report.
func refusals(t *testing.T, p *pending, all ...*run) (whys []string) {
	if err := p.admit(all, func(*run) string { return "" }, func(_ *run, why string) { whys = append(whys, why) }); err != nil {
		t.Fatal(err)
	}
	return whys
}

// flood has a source's first reports on a few more than mostPending things looked at.
func flood(t *testing.T, p *pending, source string) (refused int) {
	for batch := range mostPending/1024 + 1 {
		var all []*run
		for i := range 1024 {
			all = append(all, runOf(source, batch<<10+i, 1))
		}
		refused += len(refusals(t, p, all...))
	}
	return refused
}

func TestAnUnsavedReportOutlastsManyThatAreSaved(t *testing.T) {
	disk := memdisk.New(1, 0)
	p := openPending(disk.Mount(), func(r *run) bool { return r.Stream.Source != "unsaved" }, nil)
	refusals(t, p, runOf("unsaved", 0, 1))
	refused := flood(t, p, "busy")
	disk.CutPower()
	if whys := refusals(t, openPending(disk.Mount(), noneSaved, nil), runOf("unsaved", 0, 2)); refused != 0 || len(whys) != 1 || p.count > 2048 || p.journal.runs > 8192 {
		t.Errorf("%d were refused, the clone's gets %q, %d are remembered, and the file has %d", refused, whys, p.count, p.journal.runs)
	}
}

func TestAFloodOfUnsavedReportsPushesOutNoneAndHoldsUpOnlyItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := openPending(memdisk.New(1, 0).Mount(), noneSaved, nil)
		refusals(t, p, runOf("crew", 0, 1))
		if refused := flood(t, p, "busy"); refused != 1025 || p.count != mostPending {
			t.Errorf("%d were refused, and %d are remembered", refused, p.count)
		}
		warning := runOf("busy", -1, 1)
		warning.Marks[0].Cautions = true
		if clone, others := refusals(t, p, runOf("crew", 0, 2)), refusals(t, p, runOf("crew", 1, 3), warning); len(clone) != 1 || others != nil {
			t.Errorf("the clone's gets %q, and the others %q", clone, others)
		}
		time.Sleep(givenUp)
		if whys := refusals(t, p, runOf("busy", -2, 1)); whys != nil {
			t.Errorf("a week later, the source gets %q", whys)
		}
	})
}

// One replica has let through a report that the majority refused, and another takes its memory.
func TestAStrayReportHidesNoOther(t *testing.T) {
	p := openPending(memdisk.New(1, 0).Mount(), noneSaved, nil)
	if err := p.adopt([]*run{runOf("crew", 0, 5), runOf("crew", 0, 7)}); err != nil {
		t.Fatal(err)
	}
	if refusals(t, p, runOf("crew", 0, 7)) == nil {
		t.Error("the stray is let through")
	}
}

func TestAReportThatIsSavedAndSweptDuringALookIsMet(t *testing.T) {
	saved, refused := false, false
	p := openPending(memdisk.New(1, 0).Mount(), func(*run) bool { return saved }, nil)
	for thing := range fewPending {
		refusals(t, p, runOf("crew", thing, 1))
	}
	err := p.admit([]*run{runOf("crew", 0, 2)}, func(*run) string {
		if saved {
			return "met"
		}
		refusals(t, p, runOf("crew", -1, 1))
		saved = true
		p.sweep()
		return ""
	}, func(*run, string) { refused = true })
	if err != nil || !refused {
		t.Errorf("refused %v, %v", refused, err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(framesOf([]*run{runOf("crew", 0, 1)}))
	f.Fuzz(func(t *testing.T, frames []byte) {
		for _, r := range readFrames(frames) {
			if len(r.Marks) == 0 {
				t.Errorf("read %+v", r)
			}
		}
	})
}
