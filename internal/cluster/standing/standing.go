// Package standing keeps what a store knows of its own disk: the state of each replica, which package replica
// decides, and all that is lost with a replica and saved with it. That is its import points, its incarnation, and the
// high-water marks of its peers.
//
//  1. Load reads the notes. Damage, or later a peer's Memory or a clue, puts replicas in doubt.
//  2. Each round of repair ends in Hear, which takes a replica toward ready. One whose majority is lost waits until that is declared.
//  3. Run saves every change.
//
// One lock guards it all, so that these hold.
//
//   - A doubt voids a replica's import points in the same step, and raises its count in LossCounts.
//   - Nothing that was concluded under an earlier count is taken.
//   - The store shows no Mark while a restart would forget a doubt.
package standing

import (
	"bytes"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/cluster/quorum"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
)

// A Board holds the network's documents. It is a *gossip.Board.
type Board interface {
	State() *metadata.State
	// Saved returns the state that a restart would find.
	Saved() *metadata.State
}

// A Ledger holds the store's logs, and saves the notes with them. It is a *logstore.Ledger.
type Ledger interface {
	Save(notes func() []byte) error
	Broken(p record.Partition) bool
	Regained(p record.Partition) bool
	Mark() logstore.Mark
	BeganSinceArrival(frontier.Life) bool
	Reached(m logstore.Mark) bool
}

// Config is what a Standing needs from its store.
type Config struct {
	Identity *trust.Identity
	Life     frontier.Life // of this process
	Board    Board
	Alarms   *alarm.Set
	// Dead reports whether a peer has stopped answering.
	Dead func(store string) bool
	// Order returns what is known of the order of the networks' eras.
	Order func() *timeline.Order
}

// A Standing is safe for concurrent use.
type Standing struct {
	Config
	// FirstRun is set by Load if the disk is as Provisioned left it.
	FirstRun bool

	ledger      Ledger
	successions sync.Map // origin -> *succession

	mu       sync.Mutex
	replicas replica.Set
	notes
	dirty bool // there is something to save
	// mends counts the partitions that have become whole, and savedMends those of which a restart would know.
	mends, savedMends int
	savedDoubts       uint64
	savedMark         logstore.Mark // up to which a restart would notice a file that is cut short
	doubtedInLife     bool

	// losses counts the times that a partition's holdings were put in doubt.
	// Whatever was concluded under an earlier count is void.
	losses  [record.Partitions]int
	changed host.Signal
	// setAside marks the replicas that are in doubt only for what the ledger has set aside in this life.
	setAside record.PartitionSet

	confirmations confirmations

	caughtAt time.Time // when a clue showed the disk to be old, until a peer too has noticed

	seen        quorum.Incarnations
	undeclared  [record.Partitions]*metadata.Loss // all that keeps a replica recovering or copying
	absentSince [record.Partitions]time.Time      // since when a copy has waited for nothing but an unheard store
	unsureSince [record.Partitions]time.Time      // likewise for a refill
}

// New returns a Standing that is yet to be loaded.
func New(c Config) *Standing { return &Standing{Config: c} }

// Load takes what the ledger found on disk. Any damage puts the whole disk in doubt.
func (st *Standing) Load(ledger Ledger, found logstore.Found, documentsDamaged bool) error {
	if err := st.read(found); err != nil {
		return err
	}
	st.ledger, st.Founding, st.Owner = ledger, st.Identity.Anchor().String(), st.Identity.Node
	st.replicas.IdentifyMaps(st.layout().Maps())
	if len(found.Damage) > 0 {
		st.doubtDisk(st.Life)
		if found.Notes == nil || documentsDamaged {
			st.replicas.SetBlank(true)
		}
	} else if ledger.Mark() == (logstore.Mark{}) {
		st.FirstRun = bytes.Equal(found.Notes, Provisioned())
	}
	for _, damage := range found.Damage {
		st.noteDamage(damage)
	}
	return nil
}

func (st *Standing) layout() peers.Layout { return peers.LayoutOf(st.Board.State().MapsInUse()) }

// Changed returns a channel that is closed when some replica's state next changes, or on Wake.
func (st *Standing) Changed() <-chan struct{} { return st.changed.Wait() }

// Wake has all who wait for a change look again.
func (st *Standing) Wake() { st.changed.Raise() }
