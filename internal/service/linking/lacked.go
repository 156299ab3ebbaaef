package linking

import (
	"errors"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/picture"
)

func lacks(needs *[record.Partitions]picture.Needs, cargo picture.Cargo) bool {
	return slices.ContainsFunc(needs[:], func(n picture.Needs) bool { return len(n.Lacking[cargo]) > 0 })
}

// lacked counts how often a round's passes have lacked each set of copies, by its hash. A round passes
// and fetches until nothing is lacking, and meanwhile holds turns that every list needs.
type lacked map[uint64]int

var errFruitless = errors.New("the copies that some groups lack have been fetched again and again, to no end")

// note fails once fetching has shown that it does not help. Another round may take a copy away, so a few times show nothing.
func (l *lacked) note(needs *[record.Partitions]picture.Needs) error {
	const mostTimes = 16
	var hash uint64
	for p := range needs {
		for cargo, ids := range needs[p].Lacking {
			for _, id := range ids {
				hash += keyOf(id) * uint64(2*(p*picture.Cargoes+cargo)+1)
			}
		}
	}
	if hash == 0 {
		return nil
	} else if *l == nil {
		*l = lacked{}
	}
	if (*l)[hash]++; (*l)[hash] > mostTimes {
		return errFruitless
	}
	return nil
}
