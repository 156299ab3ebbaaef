package clones

import (
	"strconv"
	"testing"

	"example.org/entente/internal/platform/host"
)

func runOf(source string, seq uint64) *run {
	return &run{Stream: stream{Source: source}, Marks: []mark{{Seq: seq, Cautions: true}}}
}

func TestAnUnsavedReportOutlastsManyThatAreSaved(t *testing.T) {
	disk, refused := host.Dir(t.TempDir()), 0
	admit := func(p *pending, all ...*run) {
		if err := p.admit(all, func(*run, string) { refused++ }, func(r *run) bool { return r.Stream.Source != "unsaved" }); err != nil {
			t.Fatal(err)
		}
	}
	p, restarted := &pending{disk: disk}, &pending{disk: disk}
	defer p.close()
	defer restarted.close()
	admit(p, runOf("unsaved", 1))
	for batch := range (mostPending + 2*fewPending) / 1024 { // enough for the file to be written again
		var all []*run
		for i := range 1024 {
			all = append(all, runOf(strconv.Itoa(batch<<10+i), 1))
		}
		admit(p, all...)
	}
	if admit(restarted, runOf("unsaved", 2)); refused != 1 || len(p.last) > fewPending || p.written > mostPending {
		t.Errorf("%d were refused, %d are remembered, and the file has %d", refused, len(p.last), p.written)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(nil, runOf("crew", 1)))
	f.Fuzz(func(t *testing.T, frames []byte) {
		if r, rest := readFrame(frames); r != nil && (len(rest) >= len(frames) || len(r.Marks) == 0) {
			t.Errorf("read %+v", r)
		}
	})
}
