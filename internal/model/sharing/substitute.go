package sharing

import (
	"slices"

	"example.org/entente/internal/model/frontier"
)

// Newcomer is the reader that stands for any network which may yet join. No rule names it.
const Newcomer = "*"

// Substitute says how a reader can get the records of some spans, and none that lie beyond a list. It returns those of them that
// are not mixed, together with the copies of the others, and then the mixed spans that have no such copies among what is held.
func (r *Rules) Substitute(wanted []frontier.Span, listed, held frontier.Frontier, copies []Copy, reader string) (found, uncopied []frontier.Span) {
	isMixed := func(span frontier.Span) bool { return r.Access(span.Log, reader) == Mixed }
	found = slices.DeleteFunc(slices.Clone(wanted), isMixed)
	uncopied = frontier.Of(found).Lacks(wanted...)
	for _, c := range copies {
		if len(listed.Lacks(c.From...))+len(held.Lacks(c.To...)) > 0 || slices.ContainsFunc(c.To, isMixed) {
			continue
		}
		if rest := frontier.Of(c.From).Lacks(uncopied...); frontier.Count(rest) < frontier.Count(uncopied) {
			found, uncopied = append(found, c.To...), rest
		}
	}
	return frontier.Union(found), uncopied
}
