package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrLostZeros means that a file has, as new, what seem to be the feed's things without their
// ids' leading zeros. Nothing of it is sent. Options.Replace answers it.
var ErrLostZeros = errors.New("its ids seem to have lost their leading zeros")

// zeros are what could show that. The two spellings of an id may be in different shares.
type zeros struct {
	padded map[string]string // the feed's things that the file lacks, by their names without zeros
	fresh  []string          // the file's things that the feed lacks
}

// findZeros must come before the pass is run.
func (p *pass) findZeros(statements []*statement) (z zeros) {
	z.padded = map[string]string{}
	known := map[string]bool{}
	for key := range p.facts {
		known[key.Thing] = true
		if bare := p.mapping.Unpadded(key.Thing); bare != key.Thing && !lists(statements, key.Thing) {
			z.padded[bare] = key.Thing
		}
	}
	for rows := range runs(statements, sameThing) {
		if thing := rows[0].Thing; !known[thing] {
			z.fresh = append(z.fresh, thing)
		}
	}
	return z
}

func (z *zeros) merge(y *zeros) {
	if z.padded == nil {
		z.padded = map[string]string{}
	}
	maps.Copy(z.padded, y.padded)
	z.fresh = append(z.fresh, y.fresh...)
}

func (f *File) doubtZeros(s *survey) error {
	lost := slices.DeleteFunc(s.zeros.fresh, func(thing string) bool { return s.zeros.padded[thing] == "" })
	if s.zeros.fresh = nil; len(lost) == 0 || f.options.Replace || f.Own {
		return nil
	}
	such := slices.Min(lost)
	return fmt.Errorf("%w: it has %.80q, and lacks the feed's %.80q", ErrLostZeros, such, s.zeros.padded[such])
}
