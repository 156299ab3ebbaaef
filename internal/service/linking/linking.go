// Package linking has ids that may be one thing judged together, though they lie in different
// partitions. That goes for ids which networks have linked, and for names that are spelt alike.
//
//	gather.go  follows links and spellings from some ids, and fetches the claims under each
//	parts.go   does that for many ids, in parts that fit in memory
//	hold.go    holds the rows that a list is to show, and looks for the twins of new ones
//	round.go   has a store's partitions judge their groups for that list
//	share.go   lets the lists that wait share one round
//	courier.go finds which of their guests are out of date, and fetch.go brings new ones
//	twins.go   tells them which names have twins
//	recall.go  finds the hazards that those rows may have shown before this store made them
//	background.go does all that while nobody lists
//	preview.go judges groups under a draft treaty
//	say.go     saves a network's statements
//
// A read of one thing gathers its group and judges that. A list first asks every partition for its
// version. Each replica that answers then catches its guests up with the partitions whose versions it has
// not seen. So both reflect all that was saved before they began, and an idle store calls nobody.
package linking

import (
	"context"
	"net/http"
	"sync/atomic"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/spelling"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A Service is one store's. It is safe for concurrent use.
type Service struct {
	store   *store.Store
	speller *spelling.Speller
	life    context.Context // ends with Run
	stop    context.CancelFunc
	vetting vetting
	queue   queue
	// The last round in the background is going on, has failed or may have missed a write.
	unfinished atomic.Bool

	rows, claims courier // in the order in which their turns are taken
	// The turn for claims also guards these.
	twins    twinTable
	followed recentCuts
	recalled [record.Partitions]recollection
}

// New returns the Service of a store.
func New(s *store.Store, speller *spelling.Speller) *Service {
	life, stop := context.WithCancel(context.Background())
	service := &Service{life: life, stop: stop, store: s, speller: speller}
	service.claims.turn, service.rows.turn, service.rows.cargo = make(turn, 1), make(turn, 1), picture.HostRows
	return service
}

// A turn is a lock that may be held across calls.
type turn chan struct{}

func (t turn) take(ctx context.Context) (done func(), _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	select {
	case t <- struct{}{}:
		return func() { <-t }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Register lets other stores ask this one.
func (s *Service) Register(home *http.ServeMux) {
	s.membersQuery().Register(s.store, home)
	s.versionsQuery().Register(s.store, home)
	s.twinsQuery().Register(s.store, home)
	s.hazardsQuery().Register(s.store, home)
	judgedQuery.Register(s.store, home)
	packQuery.Register(s.store, home)
	labelsQuery.Register(s.store, home)
}
