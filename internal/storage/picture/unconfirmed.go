package picture

// Unconfirm has a read that has not begun show nothing as clear, since the partition may lack saved reports.
func (p *Partition) Unconfirm() { p.unconfirmed = true }

// Unconfirmed reports whether Unconfirm has been called.
func (p *Partition) Unconfirmed() bool { return p.unconfirmed }

// MayLackReports reports whether the fact is partial, or its read unconfirmed.
func (r Row) MayLackReports() bool { return r.view.read.unconfirmed || r.Partial() }
