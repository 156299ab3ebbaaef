package verdict_test

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// doubtOf makes a doubt of a record. It keeps the name of a bulletin.
func doubtOf(r record.Record) record.Record {
	if r.Confidence = record.Doubt; r.Extra != nil && r.Extra.Bulletin == "" {
		r.Extra = nil
	}
	return r
}

// newDoubt returns a doubt that is no copy of any record.
func (w *world) newDoubt(records []record.Record) record.Record {
	d := doubtOf(w.record(records))
	d.ObservedAt = 1000
	return d
}

// noLessCautious compares the verdicts before and after a doubt is added.
func (w *world) noLessCautious(before, after verdict.Verdict) error {
	was, is := w.rule().Read(before.Value), w.rule().Read(after.Value)
	if is.Compare(&was) > 0 || before.Rank > 0 && after.Rank == 0 || is != was && after.Rank == 0 {
		return fmt.Errorf("a doubt took it from %s to %s", gist(before), gist(after))
	}
	return nil
}

func unsuperseded(records []record.Record) []record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(x record.Record) bool {
		return lineage(&x) == verdict.Doubt && some(records, func(y *record.Record) bool { return supersedes(y, &x) })
	})
}

func TestADoubtOnlyAddsCaution(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		before := w.decide(records)
		more := append(records, w.newDoubt(records))
		for _, held := range [][]record.Record{more, unsuperseded(more)} {
			if err := w.noLessCautious(before, w.decide(held)); err != nil {
				return fmt.Errorf("%w\n%s", err, w.describe(held))
			}
		}
		return nil
	})
}

func TestADoubtOnlyAddsCautionThroughSummaries(t *testing.T) {
	t.Parallel()
	eachFederation(t, func(m *merge, records []record.Record) error {
		early := func(records []record.Record) (v verdict.Verdict, err error) {
			if clear(m.rows); m.fetch(records) != nil || m.ask(records) != nil {
				return v, fmt.Errorf("the rows did not cross")
			}
			return m.early(), nil
		}
		d := m.newDoubt(records)
		before, err := early(records)
		if err != nil {
			return err
		}
		m.beside = append(m.beside, d)
		if err := m.noLessCautious(before, m.early()); err != nil {
			return fmt.Errorf("beside its row: %w\n%s", err, m.describe(append(records, d)))
		}
		after, err := early(append(records, d))
		if err == nil {
			err = m.noLessCautious(before, after)
		}
		if err != nil {
			return fmt.Errorf("in its row: %w\n%s", err, m.describe(append(records, d)))
		}
		return nil
	})
}

func TestADoubtChangesNoWeight(t *testing.T) {
	t.Parallel()
	eachWorld(t, func(w *world, records []record.Record) error {
		before := slices.Clone(w.decide(records).Inputs)
		for i, in := range w.decide(append(records, w.newDoubt(records))).Inputs[:len(records)] {
			if in.Weight != before[i].Weight {
				return fmt.Errorf("a doubt took the weight of %d from %d to %d", i, before[i].Weight, in.Weight)
			}
		}
		return nil
	})
}
