// Package linking has ids that may be one thing judged together, though they lie in different
// partitions. That goes for ids which networks have linked, and for names that are spelt alike.
//
//	gather.go  follows links and spellings from some ids, and fetches the claims under each
//	parts.go   does that for many ids, in parts that fit in memory
//	mirror.go  keeps a store's rows of such ids up to date, for lists
//	hold.go    holds the rows that a list is to show, and looks for the twins of new ones
//	follow.go  finds which of those rows are out of date, by the table in watches.go
//	shift.go   finds those that a new policy may change
//	amend.go   judges them again, from the claims that batch.go fetches
//	recall.go  finds the hazards that those rows may have shown before this store made them
//	background.go does all that while nobody lists
//	preview.go judges groups under a draft treaty
//	say.go     saves a network's statements
//
// A read of one thing gathers its group and judges that. A list first asks every partition for its
// version. Each replica that answers then catches its mirror up with the partitions whose versions it has
// not seen. So both reflect all that was saved before they began, and an idle store calls nobody.
package linking

import (
	"context"
	"net/http"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/store"
)

// A Service is one store's. It is safe for concurrent use.
type Service struct {
	store   *store.Store
	speller *spelling.Speller
	turn    chan struct{}   // guards the follower
	life    context.Context // ends with Run
	stop    context.CancelFunc
	vetting vetting
	follower
}

// New returns the Service of a store.
func New(s *store.Store, speller *spelling.Speller) *Service {
	life, stop := context.WithCancel(context.Background())
	service := &Service{life: life, stop: stop, store: s, speller: speller, turn: make(chan struct{}, 1)}
	for p := range service.parts {
		service.parts[p].partition = record.Partition(p)
	}
	return service
}

func (s *Service) takeTurn(ctx context.Context) (done func(), _ error) {
	select {
	case s.turn <- struct{}{}:
		return func() { <-s.turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Register lets other stores ask this one.
func (s *Service) Register(home *http.ServeMux) {
	s.membersQuery().Register(s.store, home)
	s.versionsQuery().Register(s.store, home)
	s.touchedQuery().Register(s.store, home)
	s.hazardsQuery().Register(s.store, home)
	judgedQuery.Register(s.store, home)
	s.packQuery().Register(s.store, home)
	shiftedQuery.Register(s.store, home)
}
