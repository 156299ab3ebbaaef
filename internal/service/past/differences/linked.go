package differences

import (
	"slices"
	"strings"

	"example.org/entente/internal/storage/picture"
)

// Ids that are judged as one both without a merge and with it have one change, which is listed under the first.
// If the merge linked or parted them, or may have, each had a state of its own, and keeps its change.

// agreed has, in order, the other ids with which each of some is judged as one.
type agreed map[string][]string

// agreedIn takes the ids in order.
func agreedIn(v picture.View, ids []string) agreed {
	all := agreed{}
	for _, id := range ids {
		for _, other := range v.SameAs(id) {
			all[id] = append(all[id], strings.Clone(other))
		}
	}
	return all
}

// nameOthers gives each of some facts the ids that were agreed with its own in two pictures.
func nameOthers(facts []Change, was, is agreed) {
	for i := 0; i < len(facts) && len(was) > 0; i++ {
		c := &facts[i]
		c.sameAs = inBoth(was[c.Key.Thing], is[c.Key.Thing])
	}
}

// inBoth returns nil for no ids.
func inBoth(a, b []string) *[]string {
	both := slices.DeleteFunc(slices.Clone(a), func(id string) bool { return !slices.Contains(b, id) })
	if len(both) == 0 {
		return nil
	}
	return new(both)
}

func (c *Change) others() []string {
	if c.sameAs == nil {
		return nil
	}
	return *c.sameAs
}

// underFirstIDs drops the changes that are listed under another id.
func underFirstIDs(changes []Change) []Change {
	return slices.DeleteFunc(changes, func(c Change) bool { return c.sameAs != nil && c.others()[0] < c.Key.Thing })
}
