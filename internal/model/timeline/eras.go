package timeline

import "slices"

// Eras returns those of a network that any crossing names, newest first.
func (o *Order) Eras(network string) (eras []EraKey) {
	if o == nil {
		return nil
	}
	for era := range o.eras {
		if era.Network == network {
			eras = append(eras, era)
		}
	}
	slices.SortFunc(eras, func(a, b EraKey) int { return b.compare(a) })
	return eras
}
