package sharing

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
)

// A Grant is a kind that an origin has restricted at some time, and now gives to a reader; or that the reader has declined, and now takes. An import point
// from before it says nothing of that kind. Any edit by either network makes it another grant.
type Grant struct {
	_                    struct{} `cbor:",toarray"`
	Origin, Reader, Kind string
	Edits                [16]byte // a digest of those that stand
}

func digestOf(words []string) [16]byte {
	slices.Sort(words)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", slices.Compact(words)))
	return [16]byte(sum[:])
}

func (s *setting) nonces() (all []string) {
	for _, edit := range s.standing {
		all = append(all, edit.Nonce)
	}
	return all
}

// Pending returns the grants of an origin with which a reader has yet to catch up.
func (r *Rules) Pending(origin, reader string) (grants []Grant) {
	if r == nil || origin == reader {
		return nil
	}
	takenUp := r.takenUp[reader]
	for _, kind := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(r.Kinds(origin), maps.Keys(takenUp))))) {
		if !r.setting(origin, kind).ever && takenUp[kind] == nil || r.Withholds(origin, kind, reader) {
			continue
		}
		nonces := slices.Concat(r.setting(origin, kind).nonces(), r.setting(reader, kind).nonces(), takenUp[kind])
		if g := (Grant{Origin: origin, Reader: reader, Kind: kind, Edits: digestOf(nonces)}); !r.signed.CaughtUp[g] {
			grants = append(grants, g)
		}
	}
	return grants
}

// Since returns a time after which no import point of the grant's origin has left its kind out, if the origin has said.
func (r *Rules) Since(g Grant) (watermark.Point, bool) {
	at, said := r.signed.Since[g]
	return at, said
}

// Partial returns, sorted, the kinds of which a reader may lack an origin's reports, whatever its import point. The caller must not change them.
func (r *Rules) Partial(origin, reader string) []string {
	if r == nil {
		return nil
	} else if known, ok := r.partial.Load([2]string{origin, reader}); ok {
		return known.([]string)
	}
	kinds := r.Withheld(origin, reader)
	for _, g := range r.awaited(origin, reader) {
		kinds = append(kinds, g.Kind)
	}
	if origin != reader {
		kinds = append(kinds, r.Declined(reader)...)
	}
	kinds = slices.Compact(slices.Sorted(slices.Values(kinds)))
	r.partial.Store([2]string{origin, reader}, kinds)
	return kinds
}

// PartialShown is as much of Partial as an answer lists, so that no partner can swell every answer.
func (r *Rules) PartialShown(origin, reader string) []string {
	kinds := r.Partial(origin, reader)
	return kinds[:min(len(kinds), MostKinds)]
}

// An Omission names a kind that an import point leaves out, and the edits of its origin's rule that then stood. It has OmissionBits.
type Omission uint64

// OmissionBits lets an Omission pass for a position in a log.
const OmissionBits = 47

// Omissions returns one for each kind that is Withheld.
func (r *Rules) Omissions(origin string, readers ...string) (all []Omission) {
	for _, kind := range r.Withheld(origin, readers...) {
		digest := digestOf(append(r.setting(origin, kind).nonces(), kind))
		all = append(all, Omission(binary.BigEndian.Uint64(digest[:])>>(64-OmissionBits)))
	}
	return all
}

// Covers reports whether a reader may take an import point that has some omissions. It must know of each by its own documents.
func Covers(known, omitted []Omission) bool {
	return !slices.ContainsFunc(omitted, func(o Omission) bool { return !slices.Contains(known, o) })
}

// Marks is what the rules mean for one network's answers, by kind. It is empty if there are none.
type Marks map[string]Mark

// A Mark is what they mean for one kind.
type Mark struct {
	Ruled   bool // it has had a rule
	Partial bool
	NotHeld bool // it is partial because the network has declined it
	Guarded bool // its facts are left out wherever home-only ones are
}

// Of returns the mark of a thing's kind.
func (m Marks) Of(thing string) Mark {
	if len(m) == 0 {
		return Mark{}
	}
	if mark, ruled := m[KindOf(thing)]; ruled {
		return mark
	}
	return m[EveryKind]
}

// Marks returns those of a network. It guards what it restricts, and what another restricts and may ever have entrusted to it.
func (r *Rules) Marks(home string) Marks {
	if r == nil {
		return nil
	}
	marks := Marks{}
	for origin, settings := range r.settings {
		partial := r.Partial(origin, home)
		for kind, s := range settings {
			_, lacks := slices.BinarySearch(partial, kind)
			key := record.FoldName(kind)
			marks[key] = Mark{Ruled: true, Partial: marks[key].Partial || lacks, Guarded: marks[key].Guarded || !s.all && r.setting(home, kind).ever}
		}
	}
	r.markDeclines(home, marks)
	return marks
}

// Digest covers all that decides any network's Marks, and is the same in each.
func (r *Rules) Digest() [16]byte {
	var words []string
	for network, edits := range r.signed.Rules {
		for _, e := range edits {
			words = append(words, fmt.Sprintf("%q %q %q %q %t %q", network, e.Kind, e.Nonce, e.Replaces, e.All, e.With))
		}
	}
	for network, edits := range r.signed.Declines {
		for _, e := range edits {
			words = append(words, fmt.Sprintf("decline %q %q %q %q %t", network, e.Kind, e.Nonce, e.Replaces, e.Declined))
		}
	}
	// Once the reader has caught up again, the digest is that of a release which knows of no losses.
	for _, g := range r.signed.Outdated {
		if slices.ContainsFunc(r.awaited(g.Origin, g.Reader), func(awaited Grant) bool { return awaited.Kind == g.Kind }) {
			words = append(words, fmt.Sprintf("outdated %q %q %q", g.Origin, g.Reader, g.Kind))
		}
	}
	for _, g := range slices.AppendSeq(slices.Clip(r.signed.Outdated), maps.Keys(r.signed.CaughtUp)) {
		words = append(words, fmt.Sprintf("%q %q %q %x", g.Origin, g.Reader, g.Kind, g.Edits))
	}
	return digestOf(words)
}
