// Package summary is the format in which a network sends its picture ahead of its
// history: for each fact, the entries that can still change a verdict. It holds no
// signatures and knows of no link. internal/format/summary/FORMAT.md gives the bytes.
package summary

import (
	"crypto/sha256"
	"slices"
	"strings"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// Format is the first byte of a body.
const Format = 1

// A Thing is what a body says of one thing.
type Thing struct {
	Name string
	// Placed says that Sightings, even if there are none, stand in for the origin's own.
	Placed    bool
	Sightings []Sighting
	Rows      []Row // in order of attribute
}

// A Sighting is a teller's word on where a thing is. One of nowhere takes back its issuer's.
type Sighting struct {
	Attribute string
	Teller    *record.Teller
	Lineage   verdict.Lineage
	Bulletin  string // if that is its lineage
	At        int64  // the unfolded label of its time, in Unix milliseconds: see timeline.Step
	Place     geometry.Place
	// Also says that the thing is there beside its best place, unless that is better. Only a first-hand one can say so, and At is then its arrival.
	Also bool
}

// A Row is the entries of one fact, in the order in which they are judged.
type Row struct {
	Attribute string
	Entries   []verdict.Entry
	Patch     *Patch // if it is not nil, Entries are only those that it adds
}

// Tiers are some of the parts in which a summary crosses.
type Tiers uint8

// The tiers, in that order. All of a thing's facts are in one.
const (
	Urgent  Tiers = 1 << iota // things of a kind that the treaty calls urgent
	Hazards                   // others with a fact that shows a hazard, or is queued, on the origin's own claims
	Rest
	Later = Hazards | Rest
	All   = Urgent | Later
)

// An Ask is what an importer must know of a thing beyond its rows. The zero Ask asks nothing.
type Ask struct {
	_     struct{} `cbor:",toarray"`
	Thing string
	Facts []Question // in order of attribute
}

// About returns the question on one of the thing's facts.
func (a *Ask) About(attribute string) verdict.Question {
	i, asked := slices.BinarySearchFunc(a.Facts, attribute, func(q Question, attribute string) int { return strings.Compare(q.Attribute, attribute) })
	if !asked {
		return verdict.Question{}
	}
	return a.Facts[i].Question
}

// A Question is the part of an Ask that is about one fact.
type Question struct {
	_         struct{} `cbor:",toarray"`
	Attribute string
	verdict.Question
}

// Basis stands for all of a policy that an origin's rows depend on. It is the same in every network
// that holds the same treaties and the same shared documents of that origin. It begins with the rule's version,
// and the rest of its first half stands for the treaties alone.
func Basis(p *verdict.Policy, origin string) (basis [16]byte) {
	p = p.Shared()
	var revoked []string
	overdrawn := slices.Contains(p.Overdrawn, origin)
	for _, s := range p.Revoked {
		if s.Network == origin && !overdrawn {
			revoked = append(revoked, s.Name)
		}
	}
	slices.Sort(revoked)
	treaties := firstHalf(p, append(slices.Clip(p.Earlier), p.Treaty))
	rest := halfOf([]any{Format, p.RuleVersion, origin, slices.Compact(revoked), overdrawn, p.Order.HomeDigest(origin)})
	if i, forged := slices.BinarySearchFunc(p.Forged, origin, verdict.Forged.Compare); forged {
		rest = halfOf([]any{rest, p.Forged[i]})
	}
	return [16]byte(append(treaties[:], rest[:]...))
}

// Sparest returns the policy that sets the most aside, of those that an origin's rows of some basis may have been made under
// before p. It has the treaties that the basis names, if p knows them, and none of the origin's revocations.
func Sparest(p *verdict.Policy, origin string, basis [16]byte) *verdict.Policy {
	b := p.Shared().Basis
	all := append(slices.Clip(b.Earlier), b.Treaty)
	for n := range b.Earlier {
		if firstHalf(p, all[:n+1]) == [8]byte(basis[:]) {
			b.Earlier, b.Treaty = all[:n], all[n]
		}
	}
	b.Revoked = slices.DeleteFunc(slices.Clone(b.Revoked), func(s verdict.Source) bool { return s.Network == origin })
	b.Overdrawn = slices.DeleteFunc(slices.Clone(b.Overdrawn), func(network string) bool { return network == origin })
	b.Own, b.Forged, b.Version = nil, nil, ""
	return verdict.NewPolicy(b)
}

// ruleMark is long enough that the basis of an earlier rule, which was all hash, does not begin with it.
func ruleMark(p *verdict.Policy) []byte { return []byte{'r', 'u', 'l', byte(p.RuleVersion)} }

func firstHalf(p *verdict.Policy, treaties any) [8]byte {
	sum := halfOf(treaties)
	return [8]byte(append(ruleMark(p), sum[:]...))
}

func halfOf(v any) [8]byte {
	sum := sha256.Sum256(wire.MustMarshal(v))
	return [8]byte(sum[:])
}

// Suffices returns the test of whether rows of some basis have every entry that a policy would weigh.
// Those of another rule do not. One that names no treaties of the policy's is taken for the first treaty's.
func Suffices(p *verdict.Policy) func(basis [16]byte) bool {
	p = p.Shared()
	all, needed := append(slices.Clip(p.Earlier), p.Treaty), p.TreatiesThatWeigh()
	enough := map[[8]byte]bool{}
	for n := needed; n <= len(all); n++ {
		enough[firstHalf(p, all[:n])] = true
	}
	return func(basis [16]byte) bool {
		return [4]byte(basis[:]) == [4]byte(ruleMark(p)) && needed == 1 || enough[[8]byte(basis[:])]
	}
}
