package summarysync

import (
	"errors"
	"slices"

	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/sharing"
)

// ErrWithheld means that a piece could tell of a kind that its origin does not share with some reader.
var ErrWithheld = errors.New("a sharing rule withholds some of what the summary would be made of")

// Allowed says why some readers may not have the scope's pieces. Only the things of New and of the asks get rows,
// so the other lists may have logs that the readers may not: those are read only for things of the kinds that are shared.
func (s *Scope) Allowed(rules *sharing.Rules, readers ...string) error {
	withheld := rules.Withheld(s.Key.Origin, readers...)
	if slices.ContainsFunc(s.New, func(span frontier.Span) bool { return rules.Access(span.Log, readers...) != sharing.Given }) ||
		slices.ContainsFunc(s.Earlier, func(span frontier.Span) bool { return !rules.MayName(span.Log, readers...) }) ||
		slices.ContainsFunc(s.Asks, func(a format.Ask) bool { return sharing.Among(withheld, a.Thing) >= 0 }) {
		return ErrWithheld
	}
	return nil
}

// MayShow reports whether the scope itself shows a third network nothing that is withheld from it.
func (s *Scope) MayShow(rules *sharing.Rules, reader string) bool {
	return !slices.ContainsFunc(slices.Concat(s.Base, s.Earlier, s.New), func(span frontier.Span) bool { return !rules.MayName(span.Log, reader) }) &&
		!slices.ContainsFunc(s.Asks, func(a format.Ask) bool { return rules.Secret(a.Thing, reader) })
}
