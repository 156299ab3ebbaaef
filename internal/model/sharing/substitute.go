package sharing

import (
	"slices"

	"example.org/entente/internal/model/frontier"
)

// Newcomer is the reader that stands for any network which may yet join. No rule names it.
const Newcomer = "*"

// Substitute finds the records of some spans in spans that are fit to send, and none that lie beyond a list. It returns those of them that
// are fit, together with the copies of the others, and then the unfit spans that have no such copies among what is held.
func Substitute(wanted []frontier.Span, listed, held frontier.Frontier, copies []Copy, unfit func(frontier.Span) bool) (found, uncopied []frontier.Span) {
	found = slices.DeleteFunc(slices.Clone(wanted), unfit)
	uncopied = frontier.Of(found).Lacks(wanted...)
	for _, c := range copies {
		if len(listed.Lacks(c.From...))+len(held.Lacks(c.To...)) > 0 || slices.ContainsFunc(c.To, unfit) {
			continue
		}
		if rest := frontier.Of(c.From).Lacks(uncopied...); frontier.Count(rest) < frontier.Count(uncopied) {
			found, uncopied = append(found, c.To...), rest
		}
	}
	return frontier.Union(found), uncopied
}
