package picture

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// An edition is a policy that has been in force. Later ones have higher numbers.
type edition struct {
	policy      *verdict.Policy
	number      uint64
	fingerprint *fingerprint
	next        *verdict.Policy // or nil; see foresee

	coldTerms uint64                 // see basis
	revoked   map[string]revocations // by network
}

// revocations are the ties of one network's revoked sources, and a hash of them all.
type revocations struct {
	ties []verdict.Tie
	hash uint64
}

func (e *edition) basisOf(network string) basis {
	return basis{e.coldTerms, e.revoked[network].hash, binary.LittleEndian.Uint64(e.fingerprint.Order[:])}
}

// A fingerprint is as much of a policy as tells which verdicts another policy may change.
// It means the same after a restart, and on another replica.
type fingerprint struct {
	Terms   uint64       // a hash of all that bears on every fact
	Revoked []run.Source // in order
	Order   [32]byte     // its digest
	Caps    []timeline.Cap
	Skews   timeline.Skews
	Next    uint64 `cbor:",omitempty"` // the Terms that the rows have been tried under too; not in hash

	hash uint64 // of the rest, or zero for one that was read from the disk
}

func newEdition(policy *verdict.Policy, number uint64) *edition {
	terms := []any{policy.RuleVersion, verdictRunFormat, policy.Treaty, append([]any{}, policy.Earlier), append([]string{}, policy.Overdrawn...)}
	if len(policy.Forged) > 0 {
		terms = append(terms, policy.Forged)
	}
	if len(policy.Overlaps) > 0 {
		terms = append(terms, policy.Overlaps, append([]verdict.Overlap{}, policy.Kept...))
	}
	if slips := policy.Order.Slips(); len(slips) > 0 {
		terms = append(terms, slips)
	}
	if lost := policy.Order.LostTimes(); len(lost) > 0 {
		terms = append(terms, lost)
	}
	s := &fingerprint{Terms: xxh3.Hash(wire.MustMarshal(terms)), Order: policy.Order.Digest(), Caps: policy.Order.Caps(), Skews: policy.Order.Skews()}
	revoked := map[string]revocations{}
	for _, source := range policy.Revoked {
		hash, others := run.SourceOf(source.Network, source.Name), revoked[source.Network]
		s.Revoked, revoked[source.Network] = append(s.Revoked, hash), revocations{append(others.ties, source.Tie()), others.hash + uint64(hash)}
	}
	slices.Sort(s.Revoked)
	s.Revoked = slices.Compact(s.Revoked)
	s.hash = xxh3.Hash(wire.MustMarshal(s))
	e := &edition{policy, number, s, nil, xxh3.Hash(wire.MustMarshal([]any{verdict.SkipVersion, s.Terms, s.Caps})), revoked}
	e.foresee(policy.Next())
	return e
}

// equals reports whether two fingerprints, of which the first may be nil, give the same verdicts.
func (f *fingerprint) equals(other *fingerprint) bool {
	s := shiftBetween(f, other)
	return !s.all && !s.crossings && !s.skews && !s.readsClaims()
}

// A shift is how two fingerprints differ.
type shift struct {
	all       bool
	crossings bool // which reach only the facts that lie in several eras
	skews     bool // which reach every place
	foreseen  bool // it is to the next rule, which reaches only the rows that are changesNext
	sources   []run.Source
	eras      map[record.Era]bool // whose caps differ

	witnesses  []mention // by a teller's Witness
	generation uint32    // of those tellers
}

// A mention says whether a source is among those of a shift, if that has been asked.
type mention struct {
	asked, named bool
}

func shiftBetween(a, b *fingerprint) (s shift) {
	if a == b {
		return s
	}
	if a == nil || a.Terms != b.Terms {
		return shift{all: true}
	}
	s.crossings, s.sources = a.Order != b.Order, inOneOf(a.Revoked, b.Revoked)
	s.skews = !a.Skews.Equal(b.Skews)
	if slices.Sort(s.sources); s.crossings {
		s.eras = map[record.Era]bool{}
		for _, c := range inOneOf(a.Caps, b.Caps) {
			s.eras[c.Era.Era] = true
		}
	}
	return s
}

// inOneOf returns the members of one set that the other lacks.
func inOneOf[T comparable](a, b []T) (odd []T) {
	// Revocations are only added, so the lists mostly begin and end alike.
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	both, times := slices.Concat(a, b), map[T]int{}
	for _, x := range both {
		times[x]++
	}
	return slices.DeleteFunc(both, func(x T) bool { return times[x] > 1 })
}

// readsClaims reports whether it takes a fact's claims to tell that the shift spares it.
func (s *shift) readsClaims() bool { return len(s.sources) > 0 || len(s.eras) > 0 }

// reaches reports whether a layer has claims that make touches true.
func (s *shift) reaches(l *layer) (bool, error) {
	if named, err := l.Names(s.sources); named || err != nil || len(s.eras) == 0 {
		return named, err
	}
	return l.HasEra(func(era record.Era) bool { return s.eras[era] })
}

// touches reports whether an entry has a claim or sighting of a source or era that has shifted.
func (s *shift) touches(claims []run.Claim, sightings []run.Sighting) bool {
	for i := range claims {
		if c := &claims[i]; s.names(c.Teller) || len(s.eras) > 0 && s.eras[c.Stamp.Era] {
			return true
		}
	}
	return slices.ContainsFunc(sightings, func(x run.Sighting) bool { return s.names(x.Teller) })
}

func (s *shift) names(t *record.Teller) bool {
	if now := record.Current().Number; s.generation != now {
		s.witnesses, s.generation = nil, now
	}
	if missing := int(t.Witness) + 1 - len(s.witnesses); missing > 0 {
		s.witnesses = append(s.witnesses, make([]mention, missing)...)
	}
	m := &s.witnesses[t.Witness]
	if !m.asked {
		_, m.named = slices.BinarySearch(s.sources, run.SourceOf(t.Network, t.Source))
		m.asked = true
	}
	return m.named
}
