package record

import "slices"

// Distinct sorts one thing's records, and keeps of each observation the copy that stands for all.
func Distinct(records []Record) []Record {
	order := make([]*Record, len(records))
	for i := range records {
		order[i] = &records[i]
	}
	slices.SortFunc(order, Compare)
	out := make([]Record, 0, len(records))
	for len(order) > 0 {
		n := 1
		for n < len(order) && SameNumber(order[n], order[0]) {
			n++
		}
		if n == 1 {
			out = append(out, *order[0])
		} else {
			out = appendNarrowest(out, order[:n])
		}
		order = order[n:]
	}
	return out
}

func appendNarrowest(out []Record, copies []*Record) []Record {
	at := map[ID]int{}
	for _, r := range copies {
		id := r.ID()
		if i, ok := at[id]; !ok {
			at[id], out = len(out), append(out, *r)
		} else if CompareCopies(r.Stamp, r.Teller, out[i].Stamp, out[i].Teller) < 0 {
			out[i] = *r
		}
	}
	return out
}

// SameNumber reports whether two records of one thing could be copies of one observation.
func SameNumber(a, b *Record) bool {
	return a.Seq == b.Seq && a.Teller.Session == b.Teller.Session && a.Attribute == b.Attribute
}
