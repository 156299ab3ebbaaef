package backup

import (
	"fmt"
	"time"

	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
)

// describeOrder says how well reports from about an instant of another network can
// be ordered against this one's. A drive makes no round trip, so it brings no
// crossing, and the doubt is that of going there and back through those held.
func (s *Service) describeOrder(origin string, at watermark.Point) string {
	order, theirs := s.Keeper.Order(), timeline.EraKey{Network: origin, Era: at.Era}
	if now, ok := s.Keeper.Floor(); ok {
		ours := timeline.EraKey{Network: s.Identity.Network, Era: now.Era}
		if here, ok := order.Floor(theirs, at.MS, ours); ok {
			if back, ok := order.Floor(ours, here, theirs); ok {
				doubt := (time.Duration(at.MS-back) * time.Millisecond).Truncate(time.Second) + time.Second
				return fmt.Sprintf("By the crossings held, the clocks of %s and %s are related to within %s. Their reports that are closer than that may stay unordered.",
					origin, s.Identity.Network, doubt)
			}
		}
	}
	return fmt.Sprintf("No crossing held relates the present clocks of %s and %s both ways. Their reports since then stay unordered until a link returns.", origin, s.Identity.Network)
}
