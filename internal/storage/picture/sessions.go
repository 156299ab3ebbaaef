package picture

import (
	"weak"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// sessions are a fact's claims, by who made them.
type sessions struct {
	claims    map[uint32][]run.Claim // by session
	witnesses map[uint32]bool
}

// sessionsOf reads a large fact once for all the sessions of a batch, or again if the collector has wanted the room.
func (p *Partition) sessionsOf(key answer.Key) *sessions {
	if known, ok := p.sessions.Load(key); ok {
		if s := known.(weak.Pointer[sessions]).Value(); s != nil {
			return s
		}
	}
	var e run.Entry
	_, err := p.entry(&e, keyOf(key))
	p.note(err)
	s := &sessions{map[uint32][]run.Claim{}, map[uint32]bool{}}
	for i := range e.Claims {
		c := &e.Claims[i]
		s.claims[c.Teller.Session], s.witnesses[c.Teller.Witness] = append(s.claims[c.Teller.Session], *c), true
	}
	if len(e.Claims) >= p.picture.BusyClaims {
		p.sessions.Store(key, weak.Make(s))
	}
	return s
}

// ClaimsOfSession returns the claims that are kept of a teller's session on a fact. The caller must not change them.
func (p *Partition) ClaimsOfSession(key answer.Key, teller *record.Teller) []run.Claim {
	return p.sessionsOf(key).claims[teller.Session]
}
