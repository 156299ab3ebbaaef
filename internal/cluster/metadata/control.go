package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/platform/trust"
)

// A control is one edit of the pause, the cap or the limits that a network sets on a partner.
type control struct {
	mvregister.Edit
	Partner       string       `json:"partner"`
	Paused        bool         `json:"paused,omitempty"`
	BitsPerSecond int64        `json:"bits_per_second,omitempty"`
	Limits        quota.Amount `json:"limits,omitzero"`
	// Turn is in place of an Edit in the first format, where only the highest stands.
	Turn int32 `json:"turn,omitempty"`
}

func (c *control) check() error {
	if c.Turn > 0 {
		// The same for every copy, so that a later edit can name it.
		c.Edit = mvregister.Edit{Nonce: fmt.Sprintf("turn %d allows %d", c.Turn, c.allows())}
	}
	if c.Nonce == "" || c.BitsPerSecond < 0 {
		return errors.New("it has no nonce, or its rate is out of range")
	}
	return trust.CheckName(c.Partner)
}

func (c *control) allows() int64 {
	switch {
	case c.Paused:
		return 0
	case c.BitsPerSecond == 0:
		return math.MaxInt64
	}
	return c.BitsPerSecond
}

// A controlKey names one setting, by the present kind of its documents.
type controlKey struct{ kind, network, partner string }

// controlKinds gives the present kind for each kind whose body is a control.
var controlKinds = map[string]string{
	kindPause: kindPause, kindFirstPause: kindPause, kindCap: kindCap, kindFirstCap: kindCap, kindLimits: kindLimits,
}

func controlEntries(s *State) (all []*entry) {
	for kind := range controlKinds {
		all = append(all, s.byKind[kind]...)
	}
	return slices.DeleteFunc(all, func(e *entry) bool { return !s.counts(e) })
}

// standingControls returns the edits that stand, for each setting.
func standingControls(entries []*entry) map[controlKey][]*control {
	edits, turns := map[controlKey][]*control{}, map[controlKey]*control{}
	for _, e := range entries {
		c := e.body.(*control)
		key := controlKey{controlKinds[e.Kind], e.Anchor.Network, c.Partner}
		if c.Turn == 0 {
			edits[key] = append(edits[key], c)
		} else if old := turns[key]; old == nil || cmp.Or(cmp.Compare(c.Turn, old.Turn), cmp.Compare(old.allows(), c.allows())) > 0 {
			turns[key] = c
		}
	}
	for key, c := range turns {
		edits[key] = append(edits[key], c)
	}
	for key, all := range edits {
		edits[key] = mvregister.Standing(all)
	}
	return edits
}

func (s *State) standing(kind, partner string) []*control {
	return s.controls[controlKey{kind, s.Home(), partner}]
}

func (s *State) newControl(by trust.Signer, kind string, c control) Document {
	c.Edit = mvregister.Replace(s.standing(kind, c.Partner))
	return by.Document(kind, c)
}

// NewPause returns the document that pauses, or resumes, the links to a partner.
func (s *State) NewPause(by trust.Signer, partner string, paused bool) Document {
	return s.newControl(by, kindPause, control{Partner: partner, Paused: paused})
}

// NewRateCap returns the document that sets RateCap.
func (s *State) NewRateCap(by trust.Signer, partner string, bitsPerSecond int64) Document {
	return s.newControl(by, kindCap, control{Partner: partner, BitsPerSecond: bitsPerSecond})
}

// NewLimits returns the document that sets Limits.
func (s *State) NewLimits(by trust.Signer, origin string, limits quota.Amount) Document {
	return s.newControl(by, kindLimits, control{Partner: origin, Limits: limits})
}

// Paused reports whether home has paused its links to a partner.
func (s *State) Paused(partner string) bool { return s.Withholds(s.Home(), partner) }

// Pauses returns the documents of home's pauses that stand and that relays may see.
func (s *State) Pauses() (docs []Document) {
	for _, e := range s.byKind[kindPause] {
		if c := e.body.(*control); e.Anchor == s.home && c.Paused && slices.Contains(s.standing(kindPause, c.Partner), c) {
			docs = append(docs, e.Document)
		}
	}
	return docs
}

// Withholds reports whether no member may pass on a network's records to a partner: it
// has paused that partner, or was left behind without its signature and never had a treaty with it.
func (s *State) Withholds(origin, partner string) bool {
	if s.confined[origin] && !s.signedTogether(origin, partner) {
		return true
	}
	return slices.ContainsFunc(s.controls[controlKey{kindPause, origin, partner}], func(c *control) bool { return c.Paused })
}

// RateCap returns the bits a second that each home gateway may exchange with a
// partner in each direction, or 0 for no cap.
func (s *State) RateCap(partner string) (least int64) {
	for _, c := range s.standing(kindCap, partner) {
		if least == 0 || c.allows() < least {
			least = c.BitsPerSecond
		}
	}
	return least
}

// Limits returns what home lets an origin's records take of each store. A field
// that is zero has its default.
func (s *State) Limits(origin string) (least quota.Amount) {
	for _, c := range s.standing(kindLimits, origin) {
		least = least.Stricter(c.Limits)
	}
	return least
}
