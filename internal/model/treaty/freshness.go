package treaty

import (
	"time"

	"example.org/entente/internal/model/tomlfile"
)

// How long a report is fresh if the treaty does not say.
const (
	DefaultFreshness = 7 * 24 * time.Hour // where the attribute has hazards
	ReadingFreshness = 24 * time.Hour     // of a number or a clear value, where it has none
)

// never is the FreshFor of an attribute whose values stand, as the treaty spells it.
const never, neverWord = -1, "never"

// Freshness returns how long after a report of a value the fact needs another, or zero if it never does. listed says that an imported list gave it.
// Nothing tells a low limit, which stands, from a reading such as a voltage. So one stands unless it is a list's, whose feed may have died.
func (r *Rule) Freshness(x *Reading, listed bool) time.Duration {
	switch {
	case r.FreshFor != 0:
		return max(r.FreshFor, 0)
	case r.hasHazards():
		return DefaultFreshness
	case x.Sense == Clear && (listed || !r.IsLimit(x) || !r.LowIsCautious):
		return ReadingFreshness
	}
	return 0
}

// hasHazards reports whether a value that fits the attribute can be a hazard. A load limit
// or a date inherits the default's words, but does not grow old for that.
func (r *Rule) hasHazards() bool {
	return r.HazardAt != nil || len(r.Hazards) > 0 && !r.Numeric && r.Type != TypeTime
}

// readFreshness reads fresh_for. An attribute with no hazards, such as a name, takes none from the default.
func (r *Rule) readFreshness(table tomlfile.Setting) {
	switch s := table.Get("fresh_for"); {
	case s.Value == neverWord && r.hasHazards():
		s.Fail(`cannot be "never" where there are hazards: an all-clear must grow old`)
	case s.Value == neverWord:
		r.FreshFor = never
	case s.Present():
		r.FreshFor = s.Duration(time.Minute)
	case !r.hasHazards() || r.FreshFor == never:
		r.FreshFor = 0
	}
}
