package fileimport

import (
	"errors"
	"fmt"
	"slices"
)

// ErrLostZeros means that a file has, as new, what seem to be the feed's things without their
// ids' leading zeros. Nothing of it is sent. Options.Replace answers it.
var ErrLostZeros = errors.New("its ids seem to have lost their leading zeros")

// zeros are what could show that. The two spellings of an id may be in different shares.
type zeros struct {
	padded map[string]string // the feed's things that the file lacks, by their names without zeros
	fresh  []string          // the file's things that the feed lacks, and that no crosswalk named
	named  []string          // those that one did
}

func (z *zeros) find(p *pass, statements []*statement) {
	known := map[string]bool{}
	for key, h := range p.facts {
		if !isKnown(h) {
			continue
		}
		known[key.Thing] = true
		if bare := p.mapping.Unpadded(key.Thing); bare != key.Thing && !lists(statements, key.Thing) {
			z.padded[bare] = key.Thing
		}
	}
	for rows := range runs(statements, sameThing) {
		if thing := rows[0].Thing; len(rows[0].Cites) > 0 {
			z.named = append(z.named, thing)
		} else if !known[thing] {
			z.fresh = append(z.fresh, thing)
		}
	}
}

func (f *File) doubtZeros(s *survey) error {
	z := s.zeros
	if len(z.fresh) == 0 || f.options.Replace {
		return nil
	}
	slices.Sort(z.fresh)
	slices.Sort(z.named)
	crosswalked := f.mapping.Crosswalked()
	for _, thing := range z.fresh {
		if padded := z.padded[thing]; padded != "" {
			return fmt.Errorf("%w: it has %.80q, and lacks the feed's %.80q", ErrLostZeros, thing, padded)
		}
		for _, shared := range crosswalked[f.mapping.Unpadded(thing)] {
			if _, listed := slices.BinarySearch(z.named, shared); !listed {
				return fmt.Errorf("%w, or else the crosswalk's have: it has %.80q, and lacks the crosswalk's %.80q", ErrLostZeros, thing, shared)
			}
		}
	}
	return nil
}
