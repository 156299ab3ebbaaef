package gateway

import (
	"fmt"
	"io"
	"strconv"
	"strings"
)

// A dialler names its network's site among the protocols that it offers, which its key signs, and which an earlier release
// passes over. A listener that holds the root's word of a later site answers with that word, and the dialler's site stands down.

const (
	sitePrefix = "site/"
	// mostProof holds over a thousand rotations of a root.
	mostProof = 1 << 20
)

// A Site is the machines that run a network since it was last taken over.
type Site struct {
	Number uint64
	Proof  []byte // the root's documents, end to end
}

func protocolsOf(site uint64) []string {
	if site == 0 {
		return []string{protocol}
	}
	return []string{protocol, sitePrefix + strconv.FormatUint(site, 10)}
}

func siteOf(protocols []string) (site uint64) {
	for _, name := range protocols {
		if digits, ok := strings.CutPrefix(name, sitePrefix); ok {
			site, _ = strconv.ParseUint(digits, 10, 64) // what is malformed claims nothing
		}
	}
	return site
}

// unlessSuperseded fails for a caller of an earlier site than its root has named.
func (g *Gateway) unlessSuperseded(network string, site uint64) (proof []byte, _ error) {
	if latest := g.currentTerms().Partners[network].Site; site < latest.Number {
		return latest.Proof, Trouble{FormerSite, fmt.Sprintf("the caller is of site %d of %s, which site %d has taken over", site, network, latest.Number)}
	}
	return nil, nil
}

// hearSuperseded takes the proof that follows signalFormerSite, up to the end of the connection.
func (l *link) hearSuperseded(in io.Reader) error {
	if proof, _ := io.ReadAll(io.LimitReader(in, mostProof)); l.g.Superseded != nil { // one that is cut short comes again
		l.g.Superseded(proof)
	}
	return Trouble{FormerSite, "the partner knows of a later site of this network"}
}
