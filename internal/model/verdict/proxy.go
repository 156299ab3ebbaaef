package verdict

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/model/record"
)

// A proxy is a doubt that an importer has saved for an entry of a summary whose records did not come.
// If they come after all, they speak for themselves, and it ends.

// ProxySource begins the source of a proxy, which goes on with the name of the entry's network.
const ProxySource = "summary:"

// ProxyWitness returns the witness of the proxy for an entry.
func ProxyWitness(entry *Claim) string {
	if entry.Lineage == FirstHand && entry.Marks&wasListed != 0 {
		return "" // a summary does not name its feed
	}
	t := entry.Teller
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join([]string{t.Source, t.WitnessName, entry.Lineage.String(), entry.Ref}, "\xff"))))
}

// Outdates reports whether a claim or an entry would end the proxy for an entry, and so makes it needless.
func (c *Claim) Outdates(entry *Claim) bool {
	_, _, imported := record.FeedOf(c.Teller)
	return c.Lineage == FirstHand && entry.Lineage == FirstHand && (c.Marks|entry.Marks)&wasListed == 0 && !imported && c.Teller.Witness == entry.Teller.Witness &&
		c.Stamp.Era == entry.Stamp.Era && c.Stamp.Earliest > entry.Stamp.Latest && c.Stamp.Earliest <= c.Stamp.Latest
}

// endProxies takes out of the doubts each proxy whose witness has reported since, or whose telling, ruling or repeat has come.
func endProxies(h *evaluation) {
	type name struct {
		source, witness string
		under           uint8
	}
	isProxy := func(i int32) bool { return strings.HasPrefix(h.claims[i].Teller.Source, ProxySource) }
	if !slices.ContainsFunc(h.doubts, isProxy) {
		return
	}
	originals := map[name][]int32{}
	for _, i := range h.live {
		c, kind := &h.claims[i], h.entries[i].kind
		speaks := kind == telling || kind == ruling || kind == repeat || (kind == report || kind == withdrawal) && !h.isListing(i)
		if speaks && h.barred(i) == undecided {
			n := name{ProxySource + c.Teller.Network, ProxyWitness(c), c.Place()}
			originals[n] = append(originals[n], i)
		}
	}
	h.doubts = slices.DeleteFunc(h.doubts, func(i int32) bool {
		proxy := &h.claims[i]
		ended := slices.ContainsFunc(originals[name{proxy.Teller.Source, proxy.Teller.WitnessName, proxy.Place()}], func(k int32) bool {
			if h.claims[k].Lineage != FirstHand {
				return h.claims[k].Value == proxy.Value
			}
			return h.eras.lead(&h.entries[k].span, &h.entries[i].span) > 0
		})
		if ended {
			h.inputs[i].Role = RoleReplaced
		}
		return ended
	})
}
