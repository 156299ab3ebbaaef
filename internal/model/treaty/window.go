package treaty

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// LongestWindow is the most that a new treaty may set. Old reports lapse after four weeks, and under a much longer window they could still count.
const LongestWindow = 7 * 24 * time.Hour

// CheckWindows refuses a window that is too long. Parse cannot, since such a treaty may be in force.
func (t *Treaty) CheckWindows() error {
	tooLong := func(r Rule) bool { return r.Window > LongestWindow }
	where := "[default]"
	if !tooLong(t.Default) {
		names := slices.Sorted(maps.Keys(t.Rules))
		at := slices.IndexFunc(names, func(name string) bool { return slices.ContainsFunc(t.Rules[name], tooLong) })
		if at < 0 {
			return nil
		}
		where = fmt.Sprintf("attribute %q", names[at])
	}
	return fmt.Errorf(`%s: window must be at most "168h", since old reports lapse after four weeks`, where)
}
