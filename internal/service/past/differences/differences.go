// Package differences compares two pictures of a network's past: for the list of a merge's changes, and for a follower of the change feed.
//
//	changes.go    a merge's changes are the difference between the pictures with it and without
//	live.go       a summary has no past picture, so while one stands the live picture takes its place
//	linked.go     ids that are one thing count once
//	suppose.go    a fact with unsure records is judged with each subset of them
//	cache.go      the comparison outlasts the request that began it
//	reordered.go  a merge that brought only crossings is listed if it changed a fact
//	bookmark.go   a follower of the change feed names what it has seen by a checkpoint
//	since.go      and is told of the things that have had records since
//	causes.go     or whose linked ids have
//	away.go       unless they never were in its area
package differences

import (
	"net/http"

	"example.org/entente/internal/service/past"
	"example.org/entente/internal/store"
)

// A Service is one store's. It is safe for concurrent use.
type Service struct {
	store     *store.Store
	past      *past.Service
	changes   changeCache
	bookmarks bookmarks
}

// New returns the Service of a store that has yet to run, and has its past ask this one whether a merge changed anything.
func New(s *store.Store, p *past.Service) *Service {
	service := &Service{store: s, past: p, changes: newChangeCache(s)}
	s.Budget.AddCache(service.changes.shed)
	p.MayHaveChanged = service.mayHaveChanged
	return service
}

// Register lets other stores ask this one.
func (s *Service) Register(home *http.ServeMux) {
	s.changedQuery().Register(s.store, home)
	s.reportedQuery().Register(s.store, home)
}
