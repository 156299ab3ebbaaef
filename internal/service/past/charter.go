package past

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
)

// A Charter is the documents that the network held at some time, and the policy that they give today.
type Charter struct {
	State  *metadata.State
	Policy *verdict.Policy

	inexact bool // some that bore on the policy are gone
}

func charterOf(home *metadata.State, documents []metadata.Document) Charter {
	state, _ := metadata.Rebuild(home, documents...) // any that matters shows in the version
	return Charter{State: state, Policy: state.Policy(timekeeper.OrderOf(state))}
}

// policies are the last few charters that were built, each under some name.
type policies struct {
	mu     sync.Mutex
	recent []namedCharter
}

type namedCharter struct {
	Charter
	name string
}

func (p *policies) find(name string) (Charter, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.recent, func(c namedCharter) bool { return c.name == name }); i >= 0 {
		return p.recent[i].Charter, true
	}
	return Charter{}, false
}

func (p *policies) add(name string, c Charter) {
	const most = 8
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent = slices.Insert(p.recent[:min(len(p.recent), most-1)], 0, namedCharter{c, name})
}

// A register is what the journal says of the documents at some time.
type register struct {
	last        documentsEntry
	held, maybe map[shortID]bool // had come, and may have
	next        *Time            // of the first entry after that time
	unsure      bool             // the policy may have been another
}

func (s *Service) registerAt(ctx context.Context, t Time, stale bool) (register, error) {
	g, closed := register{held: map[shortID]bool{}, maybe: map[shortID]bool{}}, false
	_, err := readJournal(ctx, s.store, documentsThing, documentsFormat, stale, func(e documentsEntry, r *record.Record) {
		switch {
		case checkpoints.TimeOf(r).Compare(t) <= 0:
			g.last = e
			e.addTo(g.held)
		case !closed:
			if g.next == nil {
				g.next = new(checkpoints.TimeOf(r))
			}
			if checkpoints.MayPrecede(r, t) {
				g.unsure = g.unsure || e.Policy != g.last.Policy
				e.addTo(g.maybe)
			}
			closed = !checkpoints.MayPrecede(r, t) || checkpoints.ReadAfter(checkpoints.TimeOf(r), t)
		}
	})
	g.unsure = g.unsure || !closed && s.store.Policy().Version != g.last.Policy // its entry has yet to be saved
	return g, err
}

var errTooEarly = errors.New("this network's checkpoints begin")

// charterAt also says in known how sure it is.
func (s *Service) charterAt(ctx context.Context, t Time, stale bool, known *answer.Known) (Charter, error) {
	g, err := s.registerAt(ctx, t, stale)
	switch known.Unsure, known.OtherRule = known.Unsure || g.unsure, !verdict.HasRule(g.last.Rule); {
	case err != nil:
		return Charter{}, err
	case len(g.held) == 0 && g.next == nil:
		return Charter{}, fmt.Errorf("%w: the network has yet to save its first checkpoint", rpc.ErrUnavailable)
	case len(g.held) == 0:
		return Charter{}, fmt.Errorf("%w at %s", errTooEarly, g.next.Label().Format(time.RFC3339Nano))
	}
	if c, kept := s.policies.find(g.last.Policy); kept {
		return c, nil
	}
	documents, err := s.documentsOf(ctx, g.held, stale)
	if err != nil {
		return Charter{}, err
	}
	c := charterOf(s.store.Board.State(), documents)
	s.policies.add(c.Policy.Version, c)
	c.inexact = c.State.PolicyVersionOf(g.last.Rule, c.Policy.Order) != g.last.Policy
	known.Unsure = known.Unsure || c.inexact
	return c, nil
}

// documentsOf returns as many of some documents as the network still has.
func (s *Service) documentsOf(ctx context.Context, ids map[shortID]bool, stale bool) (documents []metadata.Document, _ error) {
	onBoard := func() (found []metadata.Document) {
		for _, h := range s.store.Board.State().Held() {
			if ids[shortID(h.ID[:])] {
				found = append(found, h.Document)
			}
		}
		return found
	}
	if documents = onBoard(); len(documents) == len(ids) {
		return documents, nil
	}
	if !stale {
		if err := s.store.Current(ctx); err != nil {
			return nil, err
		}
	}
	documents = onBoard()
	_, err := readJournal(ctx, s.store, voidedThing, voidedFormat, stale, func(voided []metadata.Document, _ *record.Record) {
		for _, doc := range voided {
			if ids[shortIDOf(doc)] {
				documents = append(documents, doc)
			}
		}
	})
	return documents, err
}

// RejudgedSince reports whether a document that may bear on any fact may have come after a time.
func (s *Service) RejudgedSince(ctx context.Context, t Time, stale bool) bool {
	then, err := s.charterAt(ctx, t, stale, new(answer.Known))
	now := s.store.Policy()
	return err != nil || then.State.PolicyVersion(now.Order) != now.Version
}
