package summarysync

import "example.org/entente/internal/model/record"

// TipsOf describes the chains that stand in some partitions.
func (h *Holder) TipsOf(parts []record.Partition) (tips []Tip) {
	for origin := range h.Origins {
		for _, p := range parts {
			if c := h.Chain(Key{Origin: origin, Partition: p}); c != nil {
				tips = append(tips, c.Tip())
			}
		}
	}
	return tips
}

// Behind hears of some of another replica's chains. For each that is worth copying, it returns the tip of this one's.
func (h *Holder) Behind(theirs []Tip, standing func(Key) Standing) (own []Tip) {
	for _, tip := range theirs {
		if mine, better := h.Hear(tip, standing(tip.Key).Imported); better {
			own = append(own, mine)
		}
	}
	return own
}

// NoteSaved remembers that no majority of the replicas is behind some of this one's chains.
func (h *Holder) NoteSaved(tips []Tip) {
	for _, tip := range tips {
		h.slot(tip.Key).saved.Store(&tip.State)
	}
}

// IsSaved reports whether NoteSaved has been told of one of this replica's chains.
func (h *Holder) IsSaved(tip Tip) bool {
	saved := h.slot(tip.Key).saved.Load()
	return saved != nil && *saved == tip.State
}
