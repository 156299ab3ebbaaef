package metadata

import (
	"slices"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
)

// To retire a forker's key takes back nothing that it forged, and a forgery can name any era that has been, or make one up.
// So such a network leaves the era in which it learned of the theft, and names each later one. Only those count in full.

// theftStatement is the kind by which a store says in which era it is, having heard that a key which forked was stolen.
const theftStatement = "era-since-theft"

type eraSinceTheft struct {
	_   struct{} `cbor:",toarray"`
	Key trust.KeyID
	Era record.Era
}

// A theft is a key of a network's that has been retired as stolen, and that a statement of a fork names.
type theft struct {
	network string
	key     trust.KeyID
}

// Thefts are those that a State knows of.
type Thefts struct{ state *State }

// TheftsOf returns them.
func TheftsOf(s *State) Thefts { return Thefts{s} }

// WouldLearnFrom reports whether home's statement of verified heads that contradict each other would prove one.
func (s Thefts) WouldLearnFrom(heads []block.Head) bool {
	return slices.ContainsFunc(s.shownBy(heads), func(t theft) bool { return !s.state.thefts[t] && t.network != s.state.Home() })
}

// shownBy returns those that verified heads show.
func (s Thefts) shownBy(heads []block.Head) (thefts []theft) {
	for _, h := range heads {
		if origin := h.Span.Log.Origin; len(heads) == 2 && heads[0].Span.Log == heads[1].Span.Log && h.Seal != nil && s.state.IsStolen(origin, h.Seal.Key) {
			thefts = append(thefts, theft{origin, h.Seal.Key})
		}
	}
	return thefts
}

// erasSince returns, sorted, the eras that a theft's network has named for it. The first may have begun before the theft was known, and the others did not.
func (s Thefts) erasSince(t theft) (eras []record.Era) {
	for _, st := range s.state.Statements(theftStatement) {
		var said eraSinceTheft
		if st.Shared && st.Network == t.network && wire.Unmarshal(st.Body, &said) == nil && said.Key == t.key {
			eras = append(eras, said.Era)
		}
	}
	slices.Sort(eras)
	return slices.Compact(eras)
}

// Forged returns, by name, the networks in which a stolen key is proven to have forked. Home can be among them, so that all members judge alike.
func (s Thefts) Forged() (all []verdict.Forged) {
	for t, proven := range s.state.thefts {
		if !proven {
			continue
		}
		sound := s.erasSince(t)
		sound = sound[min(1, len(sound)):]
		if i, found := slices.BinarySearchFunc(all, t.network, verdict.Forged.Compare); found {
			all[i].Sound = slices.DeleteFunc(all[i].Sound, func(e record.Era) bool { return !slices.Contains(sound, e) })
		} else {
			all = slices.Insert(all, i, verdict.Forged{Network: t.network, Sound: append([]record.Era{}, sound...)})
		}
	}
	return all
}

// own returns home's. It takes even a partner's bare word for a fork, since that partner goes by it.
func (s Thefts) own() (thefts []theft) {
	for t := range s.state.thefts {
		if t.network == s.state.Home() {
			thefts = append(thefts, t)
		}
	}
	return thefts
}

// HasForked reports whether some member says that a key of home's forked, and that key has been retired as stolen.
func (s Thefts) HasForked() bool { return len(s.own()) > 0 }

// StateEra returns what partners have yet to be told of home's era, which must have been read after the State was.
func (s Thefts) StateEra(id *trust.Identity, now record.Era) (docs []Document) {
	for _, t := range s.own() {
		if !slices.Contains(s.erasSince(t), now) {
			docs = append(docs, NewStatement(id, theftStatement, wire.MustMarshal(eraSinceTheft{Key: t.key, Era: now}), true))
		}
	}
	return docs
}

// MustLeave reports whether an era of home's may hold the forgeries of a key that forked.
func (s Thefts) MustLeave(era record.Era) bool {
	return slices.ContainsFunc(s.own(), func(t theft) bool {
		eras := s.erasSince(t)
		return len(eras) > 0 && era <= eras[0]
	})
}
