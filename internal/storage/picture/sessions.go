package picture

import (
	"slices"
	"weak"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// sessions are some of a fact's claims, by who made them.
type sessions struct {
	claims    map[uint32][]run.Claim // by session
	witnesses map[uint32]bool
	asker     *record.Teller // held, since its number is in the key under which these are kept
}

// A tellerFilter chooses a fact's tellers: all of them, a source's, or only those in which the source speaks for itself.
type tellerFilter struct {
	key          answer.Key
	source       uint32 // its SourceIndex
	all, unnamed bool
}

func (r *tellerFilter) has(t *record.Teller) bool {
	return r.all || t.Witness == r.source || !r.unnamed && t.SourceIndex == r.source
}

// sessionsOf returns at least those of a teller's witness, or for nil all. It reads a large
// fact once for all of a source's sessions in a batch, or again if the collector has wanted the room.
func (p *Partition) sessionsOf(key answer.Key, teller *record.Teller) *sessions {
	who := tellerFilter{key: key, all: true}
	if teller != nil {
		who = tellerFilter{key: key, source: teller.SourceIndex, unnamed: teller.WitnessName == ""}
	}
	if known, ok := p.sessions.Load(who); ok {
		if s := known.(weak.Pointer[sessions]).Value(); s != nil {
			return s
		}
	}
	claims, size, err := p.claimsOf(who)
	p.note(err)
	s := &sessions{map[uint32][]run.Claim{}, map[uint32]bool{}, teller}
	for i := range claims {
		c := &claims[i]
		s.claims[c.Teller.Session], s.witnesses[c.Teller.Witness] = append(s.claims[c.Teller.Session], *c), true
	}
	if size >= p.picture.BusyClaims {
		p.sessions.Store(who, weak.Make(s))
	}
	return s
}

// claimsOf also returns about how many claims the whole fact has.
func (p *partition) claimsOf(who tellerFilter) (_ []run.Claim, size int, _ error) {
	var e run.Entry
	err := p.attempt(func() error {
		e.Reset(keyOf(who.key))
		s, err := p.at(e.Key)
		if err != nil {
			return err
		}
		defer s.close()
		for _, row := range s.parts(e.Key, func(c *run.Cursor, isRow bool) {
			if isRow {
				gatherPart(&e, c, isRow)
			} else {
				e.Claims = c.ClaimsOf(e.Claims, who.has)
			}
		}) {
			e.Claims = append(e.Claims, row.Claims...)
		}
		size = s.size(e.Key)
		return s.err()
	})
	return slices.DeleteFunc(e.Claims, func(c run.Claim) bool { return !who.has(c.Teller) }), size, err
}
