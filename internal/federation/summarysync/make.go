package summarysync

import (
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// bodies makes the body of some tiers, and any other that comes of the same work.
func bodies(stock *picture.Stock, policy *verdict.Policy, scope *Scope, tiers Tiers) (map[Tiers][]byte, error) {
	made := []Tiers{tiers}
	if tiers == Hazards || tiers == Rest {
		made = []Tiers{Hazards, Rest}
	}
	return stock.Bodies(policy, picture.Cut{Base: scope.Base, Earlier: scope.Earlier, New: scope.New, Asks: scope.Asks}, made...)
}
