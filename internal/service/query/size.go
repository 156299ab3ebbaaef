package query

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// maxPageBytes ends a page early, since any of its entries may have a long value, note or shape.
const maxPageBytes = 8 << 20

// fitting returns how many of some entries fit in room, and the room left. The last may overhang it.
func fitting[T any](entries []T, room int, size func(*T) int) (n, left int) {
	for ; n < len(entries) && room > 0; n++ {
		room -= size(&entries[n])
	}
	return n, room
}

// The sizes count only the parts of an entry that can be long.

func summarySize(s *answer.Summary) int {
	size := len(s.Thing) + len(s.Attribute) + len(s.Value.Text) + len(s.Geometry) + len(s.Source) + len(s.Witness) + len(s.Boot)
	for _, id := range s.SameAs {
		size += len(id)
	}
	return size
}

func inputSize(in *answer.Input) int { return reportSize(in.Value, &in.Provenance) }

func observationSize(o *answer.Observation) int {
	return reportSize(o.Value, &o.Provenance) + len(o.Note) + len(o.Location)
}

func reportSize(value *record.Value, p *answer.Provenance) int {
	size := len(p.Cites) + len(p.Repeats)
	if value != nil {
		size += len(value.Text)
	}
	return size
}

// cutInputs ends the pages of inputs, which began at offset, where they have used up a page's
// bytes between them. Each keeps at least one.
func cutInputs(verdicts []answer.Verdict, offset int) []answer.Verdict {
	for i := range verdicts {
		v := &verdicts[i]
		if n, _ := fitting(v.Inputs, maxPageBytes/len(verdicts), inputSize); n < len(v.Inputs) {
			v.Inputs, v.NextOffset = v.Inputs[:n], offset+n
		}
	}
	return verdicts
}
