package verdict

import "strings"

// ProxyOf returns the network for whose entry a claim stands, if it is a proxy.
func (c *Claim) ProxyOf() (origin string, is bool) {
	if c.Lineage != Doubt || !c.Marks.IsClaim() {
		return "", false
	}
	return strings.CutPrefix(c.Teller.Source, ProxySource)
}
