package metadata

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
)

// A Loss is a store's word that its network may no longer hold all that it saved.
// It is open until a restore, or an operator's acceptance, has named each of its disks.
type Loss struct {
	// Disks names the incarnations of the stores' disks that lack the data. Several
	// stores may each declare one loss, and a late word of it must open nothing anew.
	Disks      []string           `json:"disks"`
	Partitions []record.Partition `json:"partitions"`
	Documents  bool               `json:"documents,omitempty"` // revocations may be gone too
	Emptied    bool               `json:"emptied,omitempty"`   // the store that declared it had lost its documents; see AwaitsClaim
	RolledBack bool               `json:"rolled_back,omitempty"`
	Life       uint64             `json:"life"` // that of the store which declared it, or a later one that it took
	At         time.Time          `json:"at"`   // by that store's wall clock
	Suspicion  *Suspicion         `json:"suspicion,omitempty"`
	NeedsSite  uint64             `json:"needs_site,omitempty"` // the takeover for which a rebuilt site waits
	Site       uint64             `json:"site,omitempty"`       // the last takeover of which the store knew
	Map        placement.ID       `json:"map,omitempty"`        // the root's last map of which it knew

	Ended string `json:"-"` // how, or empty while it is open
}

// A Suspicion makes a Loss one that may not have happened. It stops no read. It
// ends as any loss does, and then counts as one, unless it is first allayed.
type Suspicion struct {
	Awaited []string `json:"awaited,omitempty"` // the stores that are away, and may have what the others lack
	Clue    []byte   `json:"clue"`              // what that is, in the stores' own terms
	// Former is given in their place if a machine that the network has left holds what it lacks. Life is that of its process.
	Former string `json:"former,omitempty"`
	Life   uint64 `json:"life,omitempty"`
	// Stolen is given in their place if a partner holds what the network lacks, under a key that counts as stolen. It is how many did.
	Stolen int `json:"stolen,omitempty"`
	// Absent is given in their place if partitions were copied without that store, from a replica whose disk it alone could show to be old.
	Absent string       `json:"absent,omitempty"`
	Map    placement.ID `json:"map,omitempty"` // for which they were copied
	// Emptied means that the store has come back without its disk, and has refilled from that replica. So it can show nothing.
	Emptied bool `json:"emptied,omitempty"`
}

// HeldOutside reports whether the loss is a suspicion of reports that are known to be outside the network, and so in none of its backups.
func (l *Loss) HeldOutside() bool {
	return l.Suspicion != nil && (l.Suspicion.Former != "" || l.Suspicion.Stolen > 0)
}

// OfAbsentStore reports whether the loss is a suspicion for want of the word of Suspicion.Absent.
func (l *Loss) OfAbsentStore() bool { return l.Suspicion != nil && l.Suspicion.Absent != "" }

// Date returns a time after which no life began that the loss took anything from, if the wall clocks are right.
func (l *Loss) Date() time.Time {
	if began := frontier.Life(l.Life).Began(); began.After(l.At) {
		return began
	}
	return l.At
}

// Allay returns the document by which a store ends a suspicion that it has answered.
func (l *Loss) Allay(id *trust.Identity) Document {
	return id.Document(kindLossEnd, lossEnd{Disks: l.Disks, How: allayed})
}

// The ways in which a Loss ends.
const (
	Restored = "restored"
	Accepted = "accepted"
	allayed  = "allayed"
)

func (l *Loss) check() error {
	if len(l.Disks) == 0 {
		return errors.New("it names no disk")
	}
	return nil
}

type lossEnd struct {
	Disks []string `json:"disks"`
	How   string   `json:"how"`
}

func (e *lossEnd) check() error {
	if e.How != Restored && e.How != Accepted && e.How != allayed {
		return errors.New("it does not say how the loss ended")
	}
	return nil
}

// NewLoss returns the document that declares a loss.
func NewLoss(id *trust.Identity, l Loss) Document { return id.Document(kindLoss, l) }

// EndLosses returns the document that ends every open loss and suspicion, or nothing if there is none.
// A restore ends none that is HeldOutside.
func (s *losses) EndLosses(id *trust.Identity, how string) []Document {
	end := lossEnd{How: how}
	for _, l := range slices.Concat(s.openLosses, s.suspicions) {
		if how != Restored || !l.HeldOutside() {
			end.Disks = append(end.Disks, l.Disks...)
		}
	}
	if slices.Sort(end.Disks); end.Disks == nil {
		return nil
	}
	end.Disks = slices.Compact(end.Disks)
	return []Document{id.Document(kindLossEnd, end)}
}

// OfLoss reports whether the document declares, claims or ends a loss.
func (h Held) OfLoss() bool {
	return h.Kind == kindLoss || h.Kind == kindLossEnd || h.Kind == kindLossClaim || h.Kind == kindRestoration
}

// WithoutLosses returns the other documents.
func WithoutLosses(docs []Document) []Document {
	return slices.DeleteFunc(slices.Clone(docs), func(doc Document) bool {
		e, err := open(doc)
		return err == nil && e.OfLoss()
	})
}

type losses struct {
	allLosses, openLosses, suspicions []Loss
	unclaimed, allayed                []Loss
	lastLoss                          time.Time
}

func (s *builder) deriveLosses() {
	ended := map[string]string{}
	for _, e := range s.byKind[kindLossEnd] {
		for _, disk := range e.body.(*lossEnd).Disks {
			ended[disk] = max(ended[disk], e.body.(*lossEnd).How)
		}
	}
	s.losses = losses{}
	for _, e := range slices.SortedFunc(slices.Values(s.byKind[kindLoss]), compareEntries) {
		l := *e.body.(*Loss)
		l.Ended = Restored
		for _, disk := range l.Disks {
			l.Ended = min(l.Ended, ended[disk])
		}
		if l.Date().After(s.lastLoss) {
			s.lastLoss = l.Date()
		}
		switch {
		case l.Suspicion != nil && l.Ended == allayed:
			s.allayed = append(s.allayed, l)
		case l.Suspicion != nil && l.Ended == "":
			s.suspicions = append(s.suspicions, l)
		case l.Ended == "":
			s.allLosses, s.openLosses = append(s.allLosses, l), append(s.openLosses, l)
		default:
			s.allLosses = append(s.allLosses, l)
		}
	}
	s.unclaimed = s.unclaimedOf(s.openLosses)
}

// HasSuspected reports whether a suspicion of some name has been raised for a partition, even if it has ended.
func (s *losses) HasSuspected(disk string, p record.Partition) bool {
	names := func(l Loss) bool { return slices.Contains(l.Disks, disk) && slices.Contains(l.Partitions, p) }
	return slices.ContainsFunc(s.suspicions, names) || slices.ContainsFunc(s.allayed, names) || slices.ContainsFunc(s.allLosses, names)
}

// Suspicions returns the suspected losses that have not ended. They are not among Losses.
func (s *losses) Suspicions() []Loss { return s.suspicions }

// LastLoss returns the latest Date of any loss or suspicion, or the zero time.
func (s *losses) LastLoss() time.Time { return s.lastLoss }

// Losses returns all that home has declared. The caller must not change them.
func (s *losses) Losses() []Loss { return s.allLosses }

// LossMark differs after each loss and during each suspicion, and is empty before any.
func (s *losses) LossMark() string {
	var disks []string
	for _, l := range slices.Concat(s.allLosses, s.suspicions) {
		disks = append(disks, l.Disks...)
	}
	if slices.Sort(disks); disks == nil {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(slices.Compact(disks), " "))))
}

// OpenLosses returns those of Losses that have not ended.
func (s *losses) OpenLosses() []Loss { return s.openLosses }
