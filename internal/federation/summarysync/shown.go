package summarysync

import (
	"errors"
	"fmt"
	"io/fs"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/host"
)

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

// Two importers can leave rival chains, of which one has more tiers and the other the later point. A read shows
// a chain only once a majority of the replicas has vouched for it. Each of those then takes no rival that lacks any of it.

// Vouch promises to keep as much as each of some chains has, until its records come. It returns those of which this replica has less.
func (h *Holder) Vouch(tips []Tip, standing func(Key) Standing) (lacking []Tip, _ error) {
	for _, tip := range tips {
		imported := standing(tip.Key).Imported
		if _, better := h.Hear(tip, imported); better || !h.markShown(tip) && !h.outlived(tip, imported) {
			lacking = append(lacking, tip)
		}
	}
	return lacking, h.saveShown()
}

// markShown marks this replica's chain, and reports whether it could, as it has as much as another.
func (h *Holder) markShown(t Tip) bool {
	s := h.slot(t.Key)
	if s == nil {
		return false
	}
	defer s.take()()
	c := s.chain.Load()
	if c == nil || c.state() != t.State && !c.Tip().covers(t, func(a, b watermark.Point) bool { return h.Later(t.Key.Origin, a, b) }) {
		return false
	}
	if c.shown == (digest{}) {
		marked := *c
		marked.shown = digestOf(c.Opening)
		s.chain.Store(&marked)
		h.unsavedShown.Store(true)
	}
	return true
}

// shownFile is a CBOR list of the keys whose chains are marked as shown.
const shownFile = "shown"

func (h *Holder) saveShown() error {
	h.savingShown <- struct{}{}
	defer func() { <-h.savingShown }()
	if !h.unsavedShown.Swap(false) {
		return nil
	}
	var keys []Key
	for _, tip := range h.Tips() {
		if tip.Shown != (digest{}) {
			keys = append(keys, tip.Key)
		}
	}
	if err := host.WriteFile(h.Disk, shownFile, wire.MustMarshal(keys)); err != nil {
		h.unsavedShown.Store(true)
		return fmt.Errorf("note that a summary is shown: %w", err)
	}
	return nil
}

// loadShown may mark a chain that came after the one that was shown. That only keeps it longer.
func (h *Holder) loadShown() error {
	b, err := host.ReadFile(h.Disk, shownFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", shownFile, err)
	}
	var keys []Key
	_ = wire.Unmarshal(b, &keys) // another replica of the majority has the marks too
	for _, key := range keys {
		if c := h.Chain(key); c != nil {
			h.markShown(c.Tip())
		}
	}
	h.unsavedShown.Store(false)
	return nil
}
