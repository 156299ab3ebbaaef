package linking

import (
	"slices"

	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// ShowsAny implements store.Specific, as ShowsHomeOnly does store.Discreet.
func (all byPartition[T]) ShowsAny(things func(string) bool) bool {
	for _, one := range all {
		if s, says := any(one).(store.Specific); says && s.ShowsAny(things) {
			return true
		}
	}
	return false
}

// ShowsAny implements store.Specific.
func (r membersReply) ShowsAny(things func(string) bool) bool {
	return !r.ForList && slices.ContainsFunc(r.Members, func(m *picture.Member) bool { return things(m.Thing) })
}
