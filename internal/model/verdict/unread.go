package verdict

import (
	"slices"

	"example.org/entente/internal/model/treaty"
)

// An attribute with no vocabulary takes any value, so nothing tells a new state from a hazard that
// is misspelt, or from an error code. There, only a value that the rule lists can answer a hazard.

func (h *evaluation) takesAnyValue() bool {
	r := h.rule
	return r.Type == "" && !r.Numeric && !r.Worded && len(r.Values) == 0 && len(r.Hazards) > 0
}

func (h *evaluation) hasListedValue(i int32) bool {
	said := h.read((markerRule{h}).valueOf(i))
	return said.Sense == treaty.Hazard || said.Sense == treaty.Clear && !said.IsNumber()
}

// keepListedLive lets only listed values make one cold.
func (h *evaluation) keepListedLive() {
	h.findUncovered(h.hasListedValue)
	for _, i := range h.live {
		h.entries[i].lasts = h.entries[i].lasts || h.hasListedValue(i)
	}
}

// keepUnansweredHazards puts back those credible hazards, of the standing claims past the counted ones, that no listed value has overtaken.
func (h *evaluation) keepUnansweredHazards(standing []int32) {
	h.findFloors(slices.DeleteFunc(slices.Clone(standing), func(i int32) bool { return !h.hasListedValue(i) }))
	for at := len(h.counted); at < len(standing); at++ {
		if i := standing[at]; h.notes[i].credible && h.rule.Sense(h.claims[i].Value) == treaty.Hazard && h.fresh(i) {
			standing[at] = standing[len(h.counted)]
			h.counted = append(h.counted, i)
		}
	}
	h.findFloors(standing)
}
