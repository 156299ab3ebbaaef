package sameas

import (
	"example.org/entente/internal/model/verdict"
)

// A word that only a lost summary had is kept as a proxy: a doubt in the importer's name. That proves nothing,
// so it counts as a lapsed word of its origin's, which joins no ids and warns them all.

// lostWord returns the network for whose word a claim stands, if it is a proxy that none of the n claims on its pair has ended.
// Its own record does. So does the importer's next word once the origin has left, and can say no more.
func lostWord(policy *verdict.Policy, proxy *verdict.Claim, n int, claim func(i int) *verdict.Claim) (origin string, stands bool) {
	origin, stands = proxy.ProxyOf()
	for i := 0; i < n && stands; i++ {
		switch c := claim(i); {
		case c.Lineage != verdict.FirstHand || !c.Marks.IsClaim():
		case c.Teller.Network == origin:
			stands = c.Value != proxy.Value
		case c.Teller.Network == proxy.Teller.Network && policy.Treaty.Member(origin) == nil:
			stands = c.Stamp.Era < proxy.Stamp.Era || c.Stamp.Era == proxy.Stamp.Era && c.Stamp.Earliest <= proxy.Stamp.Latest
		}
	}
	return origin, stands
}
