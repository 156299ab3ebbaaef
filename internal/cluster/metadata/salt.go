package metadata

import (
	"bytes"
	"crypto/sha256"

	"example.org/entente/internal/model/record"
)

// SaltKey returns the secret from which home salts its home-only reports.
//
// It is a digest of the signature on the network's first map. Only the root could make that, and no map ever leaves its network.
// Every node's folder, every backup and the network's own folder have had it since the founding, and no rotation takes it away.
// So stores never have to agree on the key, or to be given it.
func (s *State) SaltKey() record.SaltKey {
	var first *entry
	for _, e := range s.byKind[kindMap] {
		if e.Anchor == s.home && (first == nil || e.body.(*layout).m.ID < first.body.(*layout).m.ID) {
			first = e
		}
	}
	if first == nil {
		return record.SaltKey{} // a store with no map saves nothing
	}
	signature := first.Document[bytes.LastIndexByte(first.Document, ' ')+1:]
	return sha256.Sum256(append([]byte("entente salt key 1\n"), signature...))
}
