// Package mvregister decides which edits of one setting stand, with no clock and no
// counter, so that the order in which they arrived makes no difference.
//
// Each edit has a nonce, and names the edits that its author saw standing. One
// that no other names stands. Edits made unaware of each other all stand, and
// the caller obeys the strictest until a later edit names them. This is the
// multi-value register of replicated data types.
package mvregister

import (
	"crypto/rand"
	"slices"
)

// An Edit identifies one change of a setting. Embed it in the setting's value.
type Edit struct {
	Nonce    string   `json:"nonce"`
	Replaces []string `json:"replaces,omitempty"`
}

// An Edited is a value that embeds an Edit.
type Edited interface{ edit() Edit }

func (e Edit) edit() Edit { return e }

// Replace returns a new Edit that takes the place of those that are standing.
func Replace[T Edited](standing []T) Edit {
	next := Edit{Nonce: rand.Text()}
	for _, s := range standing {
		next.Replaces = append(next.Replaces, s.edit().Nonce)
	}
	slices.Sort(next.Replaces)
	next.Replaces = slices.Compact(next.Replaces)
	return next
}

// Standing returns, in the order given, those of one setting's edits that none replaces.
func Standing[T Edited](all []T) []T {
	replaced := map[string]bool{}
	for _, e := range all {
		for _, nonce := range e.edit().Replaces {
			replaced[nonce] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(e T) bool { return replaced[e.edit().Nonce] })
}
