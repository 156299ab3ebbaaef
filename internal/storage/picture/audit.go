package picture

import (
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/run"
)

// Unchecked reports whether the partition has a layer that is due an audit.
func (p *Partition) Unchecked() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.allLayers(), isUnchecked)
}

func isUnchecked(l *layer) bool { return l.Unchecked }

// errOvertaken means that the logs hold more than the layers, so that the two cannot be compared.
var errOvertaken = errors.New("records arrived during the audit")

// Audit builds again from the logs whatever is Unchecked, and judges every fact again. If
// anything differs it calls Spoiled, and the whole partition is rebuilt.
func (p *Partition) Audit() error { return p.audit(isUnchecked) }

// AuditAll is Audit, but builds every layer again.
func (p *Partition) AuditAll() error { return p.audit(func(*layer) bool { return true }) }

func (p *Partition) audit(isDue func(*layer) bool) error {
	defer p.tending.take()()
	return p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		p.mu.Lock()
		p.flush()
		p.mu.Unlock()
		for origin, layers := range p.byOrigin() {
			if slices.ContainsFunc(layers, isDue) && err == nil {
				err = p.rebuild(generation, origin, layers)
			}
			release(layers)
		}
		if err != nil {
			return err
		}
		d, err := p.settle(p.picture.edition.Load(), true)
		if err == nil {
			release(d.verdictRuns)
		}
		return err
	})
}

// rebuild puts layers made from the logs in the place of all of an origin's. That
// also gives them the labels that every other replica's will have after its audit, unless some blocks overlap.
func (p *partition) rebuild(generation uint64, origin string, old []*layer) error {
	covered := coverageOf(old)
	var fresh []*layer
	err := p.build(covered.spans(), func(l *layer) error {
		if fresh = append(fresh, l); len(covered.lacks(l.Spans...)) > 0 {
			return errOvertaken
		}
		return nil
	})
	if err == nil && frontier.Count(coverageOf(fresh).spans()) < frontier.Count(covered.spans()) {
		err = errOvertaken // the last run is not yet held
	}
	var had, want uint64
	if err == nil {
		had, err = run.Digest(runsOf(old))
	}
	if err == nil {
		want, err = run.Digest(runsOf(fresh))
	}
	if err == nil && had != want {
		err = fmt.Errorf("%w: the claims of %s", ErrWrong, origin)
	}
	var labelled, relabelled uint64
	if err == nil {
		labelled, err = sumOfLabels(old)
	}
	if err == nil {
		relabelled, err = sumOfLabels(fresh)
	}
	if err != nil {
		release(fresh)
		return err
	}
	for i := 0; labelled == relabelled && i < len(fresh); i++ { // or else whoever has the old labels must hear of them
		fresh[i].Serial = lastSerial(old)
	}
	return p.replace(generation, old, fresh, true)
}

func sumOfLabels(layers []*layer) (sum uint64, _ error) {
	for _, l := range layers {
		label, err := l.Label()
		if err != nil {
			return 0, err
		}
		sum += label
	}
	return sum, nil
}
