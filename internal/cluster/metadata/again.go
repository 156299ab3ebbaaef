package metadata

import (
	"crypto/sha256"
	"sync"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/trust"
)

// Among many members, a merge looks at thousands of documents again for each of them. Nothing here is verified twice.

// Rebuild is Build for the home of s. It does not check the signature of a document that s holds.
func Rebuild(s *State, docs ...Document) (*State, error) {
	return addKnowing((&State{home: s.home}).rebuild(nil, &refusals{}), s, docs, fromHome)
}

// reopen is openAll, but copies the entries that s holds.
func reopen(s *State, docs []Document, ids []trust.DocumentID) ([]*entry, []error) {
	var unknown []Document
	for i, doc := range docs {
		if s.held[ids[i]] == nil {
			unknown = append(unknown, doc)
		}
	}
	opened, failed := openAll(unknown)
	entries, errs := make([]*entry, len(docs)), make([]error, len(docs))
	for i, id := range ids {
		if e := s.held[id]; e != nil {
			entries[i] = new(*e)
		} else {
			entries[i], errs[i], opened, failed = opened[0], failed[0], opened[1:], failed[1:]
		}
	}
	return entries, errs
}

// VerifyOften is Verify for a signature inside a document, which each State that holds the document has to check.
func VerifyOften(s *State, network string, key trust.KeyID, purpose string, msg, sig []byte) error {
	return verifyBy(s, network, key, func(sealer trust.PublicKey) bool {
		sum := sha256.Sum256(wire.MustMarshal([]any{sealer[:], purpose, msg, sig}))
		if verified.has(sum) {
			return true
		}
		ok := sealer.Verify(purpose, msg, sig)
		if ok {
			verified.add(sum)
		}
		return ok
	})
}

var verified recentSums

// recentSums keeps between one and two times mostSums of the last that were added.
type recentSums struct {
	mu       sync.Mutex
	now, old map[[sha256.Size]byte]bool
}

const mostSums = 1 << 15

func (r *recentSums) has(sum [sha256.Size]byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now[sum] || r.old[sum]
}

func (r *recentSums) add(sum [sha256.Size]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.now == nil || len(r.now) >= mostSums {
		r.now, r.old = map[[sha256.Size]byte]bool{}, r.now
	}
	r.now[sum] = true
}
