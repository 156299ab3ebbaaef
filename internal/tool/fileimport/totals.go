package fileimport

import (
	"errors"
	"iter"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// maxSuspects bounds the rows that wait to be compared with the whole file's sums.
const maxSuspects = 1000

// totals tells rows of totals from things with like names, by adding up the others.
type totals struct {
	count    int  // rows found to be totals
	all, run sums // of the whole file, and since the last total
	suspects []suspect
	doubtful []int // rows that are sums, and are named as things might be
}

type suspect struct {
	row     int
	reading mapping.Reading
}

type sums struct {
	rows int
	of   map[string]float64 // by attribute
}

func numbers(r *mapping.Reading) iter.Seq2[string, float64] {
	return func(yield func(string, float64) bool) {
		for i := range r.Observations {
			o := &r.Observations[i]
			if o.Value.Kind == record.Number && !yield(o.Attribute, float64(o.Value.Mant)*math.Pow10(int(o.Value.Exp))) {
				return
			}
		}
	}
}

func (s *sums) add(r *mapping.Reading) {
	if s.rows++; s.of == nil {
		s.of = map[string]float64{}
	}
	for attribute, n := range numbers(r) {
		s.of[attribute] += n
	}
}

// are reports whether a row has some number, and each is the sum of two or more other
// rows. counted is 1 if the row is itself among the sums, and otherwise 0.
func (s *sums) are(r *mapping.Reading, counted int) (some bool) {
	for attribute, n := range numbers(r) {
		if math.Abs(s.of[attribute]-n*float64(1+counted)) > math.Abs(n)*1e-9 {
			return false
		}
		some = true
	}
	return some && s.rows-counted >= 2
}

// passed notes a row of totals.
func (t *totals) passed() { t.count, t.run = t.count+1, sums{} }

var errDoubtfulTotal = errors.New("its numbers are the sums of other rows: remove it if it is a total, or if it is a thing, let pattern under [thing] fit its id")

// summed notes a row whose numbers are the sums of others.
func (t *totals) summed(row int, r *mapping.Reading) {
	if r.MaybeThing {
		t.doubtful = append(t.doubtful, row)
	} else {
		t.passed()
	}
}

// holds reports whether a row is a total, or has to wait until the file has been read.
func (t *totals) holds(row int, r *mapping.Reading) bool {
	if r.MaybeTotal && (t.all.are(r, 0) || t.run.are(r, 0)) {
		t.summed(row, r)
		return true
	}
	t.all.add(r)
	t.run.add(r)
	if !r.MaybeTotal || len(t.suspects) == maxSuspects {
		return false
	}
	t.suspects = append(t.suspects, suspect{row, *r})
	r.Observations = slices.Clone(r.Observations) // the suspect keeps the old memory
	return true
}

// things yields the rows that have waited, and are no totals.
func (t *totals) things() iter.Seq2[int, *mapping.Reading] {
	return func(yield func(int, *mapping.Reading) bool) {
		for _, s := range t.suspects {
			if t.all.are(&s.reading, 1) {
				t.summed(s.row, &s.reading)
			} else if !yield(s.row, &s.reading) {
				return
			}
		}
	}
}
