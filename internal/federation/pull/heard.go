package pull

import (
	"time"

	"example.org/entente/internal/model/watermark"
)

// heardTime is what the points of the watches have said of the partner's clock. A crossing is recorded only when it gains much, so these say more of the present.
type heardTime struct {
	first, best     watermark.Point // since the link returned; the best is the one that was least delayed
	firstAt, bestAt time.Time       // when they came
}

// now returns the least that the partner's clock can read.
func (h *heardTime) now() watermark.Point {
	const drift = 2499 // two clocks part by at most one in so many
	at, since := h.best, time.Since(h.bestAt)
	at.MS += (since - since/drift).Milliseconds()
	return at
}

// hearTime takes the point of a watch. The caller holds im.mu.
func (im *importer) hearTime(at watermark.Point) {
	h, now := &im.heardTime, time.Now()
	if !h.firstAt.After(im.flipped) || h.best.Era != at.Era {
		*h = heardTime{at, at, now, now}
	} else if at.MS > h.now().MS {
		h.best, h.bestAt = at, now
	}
}

// PartnerTime returns the first point that a partner has given since its link returned, and the least that its clock reads now.
// Both are zero until it has given one. A store that imports none of the partitions never hears any, and says that it is not watching.
func (pl *Puller) PartnerTime(partner string) (returned, now watermark.Point, watching bool) {
	v, ok := pl.importers.Load(partner)
	if !ok {
		return watermark.Point{}, watermark.Point{}, false
	}
	im := v.(*importer)
	im.mu.Lock()
	defer im.mu.Unlock()
	if h := &im.heardTime; im.linked && h.firstAt.After(im.flipped) {
		return h.first, h.now(), true
	}
	return watermark.Point{}, watermark.Point{}, len(im.sessions) > 0
}
