package picture

import (
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A verdict says when it falls due, and no stored byte depends on the time. A read compares the two.

// At fixes the time of a read that has not begun, in place of Config.Now.
func (p *Partition) At(now timeline.Instant) *Partition {
	p.now.Store(&now)
	return p
}

// present returns the time of the read, which is taken when it is first needed.
func (p *Partition) present(policy *verdict.Policy) timeline.Present {
	if p.now.Load() == nil {
		var now timeline.Instant
		if p.picture.Now != nil {
			now = p.picture.Now()
		}
		p.now.CompareAndSwap(nil, &now)
	}
	return timeline.Present{Now: *p.now.Load(), Order: policy.Order}
}

// Overdue reports whether the fact is past its due time.
func (r Row) Overdue() bool { return r.view.present.MayBePast(r.due) }

func writeDue(w *run.Writer, due timeline.Instant) {
	if w.Name(due.Network); !due.IsZero() {
		w.Era(due.Era)
		w.Signed(due.MS)
	}
}

func readDue(in *run.Reader) (due timeline.Instant) {
	if due.Network = in.Word(); !due.IsZero() {
		due.Era, due.MS = in.Era(), in.Signed()
	}
	return due
}

// told is a hash of all that the change feed tells of a row. A treaty can change its due time alone.
func (o *outcome) told() uint64 {
	if o.due.IsZero() {
		return o.news
	}
	return fold(mix(mix(o.news, uint64(o.due.Era)), uint64(o.due.MS)))
}
