package treaty

import (
	"time"

	"example.org/entente/internal/model/tomlfile"
)

// DefaultFreshness is how long a report is fresh, if its attribute has hazards and the treaty does not say.
const DefaultFreshness = 7 * 24 * time.Hour

// Freshness returns how long after a report the fact needs another, or zero if it never does.
func (r *Rule) Freshness() time.Duration {
	if r.FreshFor == 0 && r.hasHazards() {
		return DefaultFreshness
	}
	return r.FreshFor
}

// hasHazards reports whether a value that fits the attribute can be a hazard. A load limit
// or a date inherits the default's words, but does not grow old for that.
func (r *Rule) hasHazards() bool {
	return r.HazardAt != nil || len(r.Hazards) > 0 && !r.Numeric && r.Type != TypeTime
}

// readFreshness reads fresh_for. An attribute with no hazards, such as a name, takes none from the default.
func (r *Rule) readFreshness(table tomlfile.Setting) {
	if s := table.Get("fresh_for"); s.Present() {
		r.FreshFor = s.Duration(time.Minute)
	} else if !r.hasHazards() {
		r.FreshFor = 0
	}
}
