package metadata

import (
	"bytes"
	"errors"
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/platform/trust"
)

// ForkStatement is the kind of statement that keeps, as a CBOR list of block.Head, the seals of an origin that signed two histories of one log.
const ForkStatement = "fork"

// NewFork returns a store's statement that some heads of one log contradict each other, or the records that it holds.
func NewFork(id *trust.Identity, heads ...block.Head) Document {
	return NewStatementAbout(id, ForkStatement, wire.MustMarshal(heads), heads[0].Span.Log.Origin)
}

// deriveForks finds the networks that are proven to have forked. Whoever holds one history cannot know what the other
// says, so such a network is overdrawn. Two seals on one span prove it to anyone. Those on spans that only overlap prove
// nothing without their records, so for them home takes the word of its own stores alone. Once a key is retired as stolen, its fork is a theft.
func (s *builder) deriveForks() {
	s.forkers, s.thefts = map[string][]string{}, map[theft]bool{}
	for _, e := range s.byKind[kindStatement] {
		st := e.body.(*statement)
		if st.Kind != ForkStatement || !s.counts(e) || s.overdrafts[e.Anchor.Network] {
			continue
		}
		heads := st.sealedHeads(s.State)
		if heads == nil {
			continue
		}
		a, b := heads[0], heads[1]
		proven := e.Anchor == s.home && a.Span.Log.Origin != s.Home() || a.Span == b.Span && !bytes.Equal(a.Seal.Checkpoint(a.Span), b.Seal.Checkpoint(b.Span))
		for _, t := range TheftsOf(s.State).shownBy(heads) {
			s.thefts[t] = s.thefts[t] || proven
		}
		if proven && s.Convicts(heads) {
			for _, h := range heads {
				origin := h.Span.Log.Origin
				if key, _ := s.Key(origin, h.Seal.Key); !slices.Contains(s.forkers[origin], key.Node) {
					s.forkers[origin] = append(s.forkers[origin], key.Node)
				}
			}
		}
	}
}

// sealedHeads returns the two heads of a fork's statement if their seals verify. It remembers
// that, since a member could publish thousands, and any new statement has them all looked at again.
func (st *statement) sealedHeads(s *State) []block.Head {
	if known := st.heads.Load(); known != nil {
		return *known
	}
	var heads []block.Head
	if wire.Unmarshal(st.Body, &heads) != nil || len(heads) != 2 {
		heads = nil
	} else if err := errors.Join(heads[0].Seal.Verify(heads[0].Span, s), heads[1].Seal.Verify(heads[1].Span, s)); errors.Is(err, ErrUnknownKey) {
		return nil
	} else if err != nil {
		heads = nil
	}
	st.heads.Store(&heads)
	return heads
}

// Convicts reports whether verified heads that contradict each other would make their origin overdrawn. They do not once it has retired either
// key as stolen, or nothing could ever end that, and the thief could begin it again at will. Home is never overdrawn in its own eyes.
func (s *State) Convicts(heads []block.Head) bool {
	return len(heads) == 2 && heads[0].Span.Log == heads[1].Span.Log && slices.Contains(s.others, heads[0].Span.Log.Origin) &&
		!slices.ContainsFunc(heads, func(h block.Head) bool {
			if h.Seal == nil {
				return true
			}
			key, known := s.Key(h.Span.Log.Origin, h.Seal.Key)
			return !known || key.Stolen
		})
}

// Forkers returns, sorted, the stores of a network whose keys have sealed two histories of one log. It is overdrawn if there are any.
func (s *State) Forkers(network string) []string {
	return slices.Sorted(slices.Values(s.forkers[network]))
}
