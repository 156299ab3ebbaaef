package charter

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"entente/internal/record"
	"entente/internal/trust"
)

// A Loss is a store's word that its network may no longer hold all that it saved.
// It is open until a restore, or an operator's acceptance, has named each of its disks.
type Loss struct {
	// Disks names the incarnations of the stores' disks that lack the data. Several
	// stores may each declare one loss, and a late word of it must open nothing anew.
	Disks      []string           `json:"disks"`
	Partitions []record.Partition `json:"partitions"`
	Documents  bool               `json:"documents,omitempty"` // revocations may be gone too
	RolledBack bool               `json:"rolled_back,omitempty"`
	Life       uint64             `json:"life"` // of the store that declared it
	At         time.Time          `json:"at"`   // by that store's wall clock

	Ended string `json:"-"` // how, or empty while it is open
}

// The ways in which a Loss ends.
const (
	Restored = "restored"
	Accepted = "accepted"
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
	if e.How != Restored && e.How != Accepted {
		return errors.New("it does not say how the loss ended")
	}
	return nil
}

// NewLoss returns the document that declares a loss.
func NewLoss(id *trust.Identity, l Loss) Document { return id.Document(kindLoss, l) }

// EndLosses returns the document that ends every open loss, or nothing if there is none.
func (s *State) EndLosses(id *trust.Identity, how string) []Document {
	end := lossEnd{How: how}
	for _, l := range s.OpenLosses() {
		end.Disks = append(end.Disks, l.Disks...)
	}
	if slices.Sort(end.Disks); end.Disks == nil {
		return nil
	}
	end.Disks = slices.Compact(end.Disks)
	return []Document{id.Document(kindLossEnd, end)}
}

// OfLoss reports whether the document declares or ends a loss.
func (h Held) OfLoss() bool { return h.Kind == kindLoss || h.Kind == kindLossEnd }

// WithoutLosses returns the documents that do neither.
func WithoutLosses(docs []Document) []Document {
	return slices.DeleteFunc(slices.Clone(docs), func(doc Document) bool {
		e, err := open(doc)
		return err == nil && e.OfLoss()
	})
}

type losses struct{ allLosses, openLosses []Loss }

func (s *State) deriveLosses() {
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
		if s.allLosses = append(s.allLosses, l); l.Ended == "" {
			s.openLosses = append(s.openLosses, l)
		}
	}
}

// Losses returns all that home has declared. The caller must not change them.
func (s *State) Losses() []Loss { return s.allLosses }

// LossMark differs after each loss, and is empty before any.
func (s *State) LossMark() string {
	var disks []string
	for _, l := range s.allLosses {
		disks = append(disks, l.Disks...)
	}
	if slices.Sort(disks); disks == nil {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(slices.Compact(disks), " "))))
}

// OpenLosses returns those of Losses that have not ended.
func (s *State) OpenLosses() []Loss { return s.openLosses }
