package client

import (
	"encoding/json"
	"maps"
	"sync"
	"time"

	"example.org/entente/internal/format/answer"
)

// afterMoving is how long a client goes on telling a new store what it saw at the last one.
// Replicas repair each other within seconds.
const afterMoving = time.Minute

// seen is what a client has been shown of other networks, so that moving to another store hides none of it.
type seen struct {
	mu      sync.Mutex
	store   *store // that last answered a read
	imports map[string]answer.Import
	until   time.Time
}

func (s *seen) note(from *store, imports map[string]answer.Import) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.store != nil && s.store != from {
		s.until = time.Now().Add(afterMoving)
	}
	s.store, s.imports = from, maps.Clone(imports)
}

// header returns the Entente-Seen of a read at a store, or nil if it needs none.
func (s *seen) header(to *store) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.imports) == 0 || to == s.store && time.Now().After(s.until) {
		return nil
	}
	text, _ := json.Marshal(s.imports) // plain data always encodes
	return []string{string(text)}
}
