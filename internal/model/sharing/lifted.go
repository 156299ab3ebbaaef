package sharing

import (
	"slices"

	"example.org/entente/internal/model/frontier"
)

// awaited is Pending, less the grants that differ from one that has been caught up only by the reader's edits, while the origin's
// rule is for all. No edit of the reader's can then have left the kind out.
func (r *Rules) awaited(origin, reader string) []Grant {
	return slices.DeleteFunc(r.Pending(origin, reader), func(g Grant) bool {
		rule := r.setting(origin, g.Kind)
		caughtUp := func(theirs ...string) bool {
			g.Edits = digestOf(append(rule.nonces(), theirs...))
			return r.signed.CaughtUp[g]
		}
		return rule.all && r.takenUp[reader][g.Kind] == nil && (caughtUp() || slices.ContainsFunc(r.signed.Rules[reader], func(edit *Rule) bool {
			return edit.Kind == g.Kind && (caughtUp(edit.Nonce) || caughtUp(edit.Replaces...))
		}))
	})
}

// Lifted returns the grants for which a reader still waits, of the kinds that an origin now gives to all.
func (r *Rules) Lifted(origin, reader string) []Grant {
	return slices.DeleteFunc(r.awaited(origin, reader), func(g Grant) bool { return !r.setting(origin, g.Kind).all })
}

// Vouch returns what home should state as caught up, given a Lifted grant of a former member and the spans that home holds.
//
// If the grant is another's and home has caught up, that is a voucher: a grant to home whose digest also covers what it holds of the origin.
// If it is home's own, that is the grant, once a partner's voucher covers the same.
// A partner that never declined the kind has had to prove nothing, and may lag. So after a decline, each that takes every kind must have vouched.
func (r *Rules) Vouch(g Grant, home string, partners []string, held []frontier.Span) (word Grant, isNew bool) {
	words := append(r.setting(g.Origin, g.Kind).nonces(), "holding")
	for _, span := range frontier.Of(held).Only(func(log frontier.Log) bool { return log.Origin == g.Origin && r.Access(log, Newcomer) == Given }).Spans() {
		words = append(words, span.String())
	}
	digest := digestOf(words)
	voucher := func(by string) Grant { return Grant{Origin: g.Origin, Reader: by, Kind: g.Kind, Edits: digest} }
	if g.Reader == home {
		vouches := func(by string) bool { return r.signed.CaughtUp[voucher(by)] }
		mayHoldMore := func(by string) bool {
			return !vouches(by) && len(r.Declined(by)) == 0 && !slices.Contains(r.Partial(g.Origin, by), g.Kind)
		}
		return g, slices.ContainsFunc(partners, vouches) && (r.takenUp[home][g.Kind] == nil || !slices.ContainsFunc(partners, mayHoldMore))
	}
	return voucher(home), !r.signed.CaughtUp[voucher(home)] && !slices.Contains(r.Partial(g.Origin, home), g.Kind)
}
