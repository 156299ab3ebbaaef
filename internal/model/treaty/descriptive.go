package treaty

import "example.org/entente/internal/model/tomlfile"

// readDescriptive completes a rule that only says what a thing is called, or what it is like. Nothing on
// such an attribute is ever contested or overdue, so it must have no value on which anyone's safety rests.
func (r *Rule) readDescriptive(table tomlfile.Setting) {
	s := table.Get("descriptive")
	if r.Descriptive = s.Flag(); !r.Descriptive {
		return
	}
	if len(r.Hazards)+len(r.Clear) > 0 {
		s.Fail("needs hazards = [] and clear = []: a value that means danger, or its end, is no mere description")
	}
	for _, key := range []string{"hazard_at", "tolerance", "tolerance_percent", "cautious", "fresh_for"} {
		if table.Get(key).Present() {
			s.Fail("cannot go with %s", key)
		}
	}
	if r.Type == "" {
		r.Type = TypeText
	}
	if r.Type != TypeText && r.Type != TypeTime {
		s.Fail(`needs type = "text" or "time"`)
	}
	r.HazardAt, r.Numeric = nil, false // the default's
}
