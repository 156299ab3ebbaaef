package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/platform/trust"
)

// Errors of the budgets, which a treaty can raise.
var (
	// ErrBudget means that home has no room for another document of its own.
	ErrBudget = errors.New("no room in the budget")
	// ErrOverdraft means that a document from outside was left out for a budget, and that nothing worse happened.
	ErrOverdraft = errors.New("over its budget")
)

// A budgetKey names what one network has had held of one kind.
type budgetKey struct {
	anchor trust.Anchor
	rank   int
}

// budget returns the bytes of one kind that each network may have held, or 0 for no limit.
// It never falls, so no treaty makes a member overdrawn.
func (s *treaties) budget(k *kind) int { return k.budgetMiB << 20 * max(s.budgetScale, 1) }

// A Budget is how much one network has had held of one kind of document, in bytes.
type Budget struct {
	Kind         string
	Spent, Limit int
}

// Budgets returns those of home or of a present or former member.
func (s *State) Budgets(network string) (all []Budget) {
	for rank := range kinds {
		if k := &kinds[rank]; k.budgetMiB > 0 {
			all = append(all, Budget{k.name, s.spent[budgetKey{s.members[network], rank}], s.budget(k)})
		}
	}
	return all
}

// MaySign says why a store or an operator should not publish a document that it has just signed.
// They stop at three quarters of a budget, so that those who sign at the same
// moment cannot make their network overdrawn. Most of the last quarter is kept for sharing rules that only narrow, of which there can be few in a row.
func (s *State) MaySign(doc Document) error {
	e, err := open(doc)
	if err != nil {
		return err
	}
	limit, sixteenths := s.budget(e.rules()), 12
	if edit, is := e.body.(*shareRule); is && s.sharing.Narrows(e.Anchor.Network, &edit.Rule) {
		sixteenths = 15
	}
	if limit > 0 && s.spent[budgetKey{e.Anchor, e.rank}]+len(doc) > limit/16*sixteenths {
		return e.refuse(fmt.Errorf("%w: a network signs only up to three quarters of %d MiB; a new treaty can raise budget_scale", ErrBudget, limit>>20))
	}
	return nil
}

// deriveOverdrafts reports whether any has begun or ended. Home is never overdrawn
// in its own eyes: that would let the thief of one store's key silence it at home too.
func (s *builder) deriveOverdrafts() (changed bool) {
	was := s.overdrafts
	s.overdrafts = map[string]bool{}
	for _, network := range s.others {
		for rank := range kinds {
			if kinds[rank].overdraws && s.over(s.members[network], rank) {
				s.overdrafts[network] = true
			}
		}
	}
	return !maps.Equal(was, s.overdrafts)
}

func (s *State) over(anchor trust.Anchor, rank int) bool {
	return s.spent[budgetKey{anchor, rank}] > s.budget(&kinds[rank])
}

// OverBudget reports whether a network is over its budget of credentials, retirements, revocations or statements.
// Which of those documents are held depends on the order in which they came, so none of its revocations or statements counts.
func (s *State) OverBudget(network string) bool { return s.overdrafts[network] }

// Overdrawn returns, sorted, the networks of which only hazards count: those that are OverBudget or have Forkers.
func (s *State) Overdrawn() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(s.forkers)), maps.Keys(s.overdrafts)))))
}

// KeysInDoubt reports whether a network is over its budget of credentials, so
// that members may differ on which of its keys they know.
func (s *State) KeysInDoubt(network string) bool {
	return s.overdrafts[network] && s.over(s.members[network], rankOf(trust.KindCredential))
}

// Provoked returns the bytes of home's statements about another network, and the
// most that it may make home publish. All others together get half of the budget,
// so that a quarter is left for home's own crossings before its stores stop signing.
func (s *State) Provoked(network string) (spent, limit int) {
	pool := s.budget(&kinds[rankOf(kindStatement)]) / 2
	limit, spent = pool/max(len(s.others), 2), s.provoked[network]
	left := pool
	for _, n := range s.provoked {
		left -= n
	}
	// A share that was spent before others joined is still spent.
	return spent, min(limit, spent+max(left, 0))
}
