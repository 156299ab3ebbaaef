package picture

import (
	"cmp"
	"errors"
	"slices"

	"example.org/entente/internal/model/verdict"
)

// A mirror is verdict runs of Amendments, which lie over a partition's own in a Mirrored view. It never changes, no
// checkpoint holds it, and no digest covers it. Its rows take their counts of changes from the partition's verdict set.
type mirror struct {
	verdictSet // its Totals and News are what it adds to the partition's
	generation uint64
	policy     *verdict.Policy // under which all its rows were made, or nil while they are being made again
}

// Mirrored has the read's views show the mirror. It must have been brought up to date for this read.
func (p *Partition) Mirrored() { p.mirrored = true }

// IsMirrored reports whether they do.
func (p *Partition) IsMirrored() bool { return p.mirrored }

// Generation changes whenever the partition is rebuilt, and so loses its mirror.
func (p *Partition) Generation() uint64 { return p.generation.Load() }

// heldMirror returns the mirror, whose verdict runs the caller releases.
func (p *partition) heldMirror() *mirror {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.mirror == nil || p.mirror.generation != p.generation.Load() {
		return &mirror{generation: p.generation.Load()}
	}
	hold(p.mirror.verdictRuns)
	return p.mirror
}

// Amend puts some amendments, which are in order, in the mirror of a Generation. They were made under a policy.
// With whole, the caller says that all the mirror's rows now are.
func (p *Partition) Amend(generation uint64, amendments []*Amendment, policy *verdict.Policy, whole bool) error {
	defer p.settling.take()()
	old := p.heldMirror()
	if !whole && policy != old.policy {
		policy = nil
	}
	most := mostInTheMaking
	if whole {
		most = mostUntidy
	}
	if len(amendments) == 0 && policy == old.policy && generation == old.generation && len(old.verdictRuns) <= most {
		release(old.verdictRuns)
		return nil
	}
	return p.addVerdictRun(old, generation, policy, most, func(w *amender) {
		for _, a := range amendments {
			w.amend(a)
		}
	})
}

// So many verdict runs are left unjoined: in a whole mirror, and while batches add theirs, which seldom overlap.
const mostUntidy, mostInTheMaking = 7, 40

// worthJoining returns the bytes of the newest verdict runs: two at least, and each before those that is no larger than all after it.
// So a mirror that is made in many batches has each row written a few times, and not once for every few batches.
func worthJoining(verdictRuns []*verdictRun) (bytes int) {
	for i, s := range slices.Backward(verdictRuns) {
		if i < len(verdictRuns)-2 && s.Size() > bytes {
			break
		}
		bytes += s.Size()
	}
	return bytes
}

// addVerdictRun lays what write gives over a mirror, and takes over the hold on that. The caller has the turn to settle.
func (p *partition) addVerdictRun(old *mirror, generation uint64, policy *verdict.Policy, mostRuns int, write func(*amender)) error {
	p.mu.Lock()
	own := p.verdictSet
	defer release(hold(own.verdictRuns))
	p.mu.Unlock()
	w := amender{Writer: writers.Take(), old: cursorsOf(old.verdictRuns), beneath: cursorsOf(own.verdictRuns), rollup: old.rollup}
	defer writers.GiveBack(w.Writer)
	w.Changes = own.Changes
	write(&w)
	d := &verdictSet{verdictRuns: slices.Clip(old.verdictRuns), rollup: w.rollup}
	if !w.Empty() {
		d.verdictRuns = append(d.verdictRuns, &verdictRun{p.spill(w.Finish(p.picture.dir)), extent{Changes: w.Changes}})
	}
	var err error
	if len(d.verdictRuns) > mostRuns {
		d, err = p.tidied(d, min(worthJoining(d.verdictRuns), p.mostMerged()))
	}
	if err == nil {
		err = p.installMirror(&mirror{*d, generation, policy}, cmp.Or(w.old.Err(), w.beneath.Err()))
	}
	p.mend(old.generation, err)
	return err
}

// installMirror takes over the hold on a mirror's verdict runs, and uses it unless it was made with an error.
func (p *partition) installMirror(m *mirror, err error) error {
	p.mu.Lock()
	if p.generation.Load() != m.generation {
		err = errReset
	} else if err == nil {
		counted := *p.verdictSet
		counted.Changes = m.Changes
		p.verdictSet, p.mirror, m = &counted, m, cmp.Or(p.mirror, new(mirror))
	}
	p.mu.Unlock()
	release(m.verdictRuns)
	return err
}

var errUnmirrored = errors.New("the rows of linked things are being made again")

// showMirror lays the mirror over the view's verdict set. It fails with errReset if the verdict set is from before the mirror's last change, and is not held.
func (v *view) showMirror() error {
	m := v.read.heldMirror()
	if m.policy != v.edition.policy || m.Changes > v.feed.Changes && v.read.held.verdictSet == nil {
		release(m.verdictRuns)
		if release(v.verdictSet.verdictRuns); m.policy != v.edition.policy {
			return errUnmirrored
		}
		return errReset
	}
	d := *v.verdictSet
	d.verdictRuns, d.Totals = slices.Concat(d.verdictRuns, m.verdictRuns), d.Totals.Plus(m.Totals)
	v.verdictSet, v.feed.News, v.memos = &d, v.feed.News+m.News, memos{verdictRuns: m.verdictRuns}
	return nil
}

// MirrorTotals returns what the mirror adds to the partition's counts, if the read is Mirrored.
func (p *Partition) MirrorTotals() Totals {
	if !p.mirrored {
		return Totals{}
	}
	m := p.heldMirror()
	if release(m.verdictRuns); m.policy != p.Policy() {
		p.note(errUnmirrored)
	}
	return m.Totals
}
