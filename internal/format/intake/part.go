package intake

import (
	"errors"

	"example.org/entente/internal/model/record"
)

// RowWeight is about how much memory one observation takes while it is being saved, besides its own bytes.
const RowWeight = 512

// A Part is some of a batch's observations, which are to be saved together.
type Part struct {
	Reader
	Places []int32 // of each in the batch
}

// Divide reads a whole batch, and hands it to save in parts that weigh about so much, until that returns false.
// A part has at least one observation. Those that are marked home-only come first, since others may speak of them. Otherwise they keep
// their order. Nothing is handed over if the batch is malformed.
func Divide(batch *Reader, weight int64, save func(*Part) bool) error {
	weights, homeOnly := make([]int32, batch.Count), make([]bool, batch.Count)
	for i := range weights {
		var o Observation
		if err := batch.Next(&o); err != nil && !errors.As(err, new(*FieldError)) {
			return err
		}
		weights[i], homeOnly[i] = o.weight(), o.HomeOnly
	}
	for _, wanted := range []bool{true, false} {
		batch.Rewind()
		for next, read := 0, 0; next < batch.Count; {
			part := &Part{Reader: *batch}
			for sum := int64(0); next < batch.Count && sum < max(weight, 1); next++ {
				if homeOnly[next] == wanted {
					part.Places, sum = append(part.Places, int32(next)), sum+int64(weights[next])
				}
			}
			places := part.Places
			part.Count, part.Next = len(places), func(o *Observation) (err error) {
				for ; read <= int(places[0]); read++ {
					err = batch.Next(o)
				}
				places = places[1:]
				return err
			}
			if part.Count > 0 && !save(part) {
				return nil
			}
		}
	}
	return nil
}

func (o *Observation) weight() int32 {
	n := RowWeight + len(o.Thing) + len(o.Attribute) + len(o.Value.Text) + len(o.Witness) + len(o.Note) + len(o.Location) + len(o.Cites) + len(o.Bulletin)
	if o.Repeats != nil {
		n += len(o.Repeats.Network) + len(o.Repeats.Source) + len(o.Repeats.Boot) + len(o.Repeats.Witness)
	}
	if o.Ruling != nil {
		n += len(o.Ruling.Weighed) * len(record.ID{})
	}
	return int32(n)
}
