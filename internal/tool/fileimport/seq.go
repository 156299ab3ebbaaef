package fileimport

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

// A seq is packed, so that the number alone, which is all that the network
// recalls beside the value and time, tells whether a row has changed:
//
//	bits 60-63   the format, 0
//	bits 32-59   its revision: one more than the highest of the feed's earlier reports on this fact
//	bits 1-31    a hash of the fact's name, the location, the note, the stated end, the start of its period and home_only;
//	             but in an outside feed, bit 1 is set if the report is a confirmation;
//	             and the others are all 0 if it only ends the doubts on a fact that the feed has never listed, or is a refused poll's plan
//	bit 0        set if the report says that the thing has gone from the feed
//
// Under another hash every stored row would look changed, so that takes a new format.
type seq uint64

const (
	seqFormat   = 0
	formatShift = 60
)

func (s seq) gone() bool { return s&record.GoneBit != 0 }

const hashBits seq = (1<<record.RevisionShift - 1) &^ (record.GoneBit | record.AgainBit)

func (s seq) onlyEndsDoubts() bool { return s.gone() && s&hashBits == 0 }

func (s seq) isRefusedPlan() bool { return s != 0 && s&hashBits == 0 }

// describes reports whether the report with this seq had an observation's location, note and stated end, and a period's start.
func (s seq) describes(o *intake.Observation, began time.Time) bool {
	return (uint32(s)^fingerprint(o, began))&^record.AgainBit == 0
}

// nextSeq returns the seq of the report that follows a revision, which is zero for none.
func nextSeq(revision uint64, o *intake.Observation, began time.Time, gone bool) seq {
	s := seq(revision+1)<<record.RevisionShift | seq(fingerprint(o, began))
	if gone {
		s |= record.GoneBit
	}
	return s
}

func (s seq) check() error {
	if format := s >> formatShift; format != seqFormat {
		return fmt.Errorf("the feed's reports are numbered in format %d, but this program reads only format %d: upgrade it", format, seqFormat)
	}
	return nil
}

func fingerprint(o *intake.Observation, began time.Time) uint32 {
	h := xxh3.HashSeed(o.Location, xxh3.HashStringSeed(o.Note, xxh3.HashStringSeed(o.Attribute, xxh3.HashString(o.Thing))))
	if until, stated := record.UntilOf(o.Until); stated {
		h = xxh3.HashStringSeed(until.Cite(), h)
	}
	if !began.IsZero() {
		h = xxh3.HashStringSeed(began.UTC().Format(time.RFC3339), h)
	}
	if o.HomeOnly {
		h = ^h
	}
	return uint32(h) &^ record.GoneBit
}
