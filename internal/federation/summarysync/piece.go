// Package summarysync lets a network's picture cross a slow link ahead of its history.
//
// The importer names a cut: some of the origin's records, in one partition. The origin
// answers with signed pieces, which hold what those records mean for the verdicts. A piece is a
// function of its scope and the policy, so any replica makes the same one, and the importer
// can make it again once it has the records. internal/format/summary/FORMAT.md has the bytes.
//
//	Author   makes and signs pieces, at the origin
//	Chain    is the pieces of one partition: three tiers, then patches
//	Holder   keeps a replica's chains, has its picture judge them, and retires them
//
// The package makes no calls. Package store carries pieces between nodes.
package summarysync

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.org/entente/internal/base/wire"
	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/picture"
)

// The tiers, in the order in which they cross.
const (
	Urgent  = format.Urgent
	Hazards = format.Hazards
	Rest    = format.Rest
	Later   = format.Later
	All     = format.All
)

type (
	// Tiers is a set of tiers.
	Tiers = format.Tiers
	// A Basis is a digest of the part of a policy on which rows depend.
	Basis = [16]byte

	digest = [16]byte
)

func digestOf(parts ...any) digest {
	sum := sha256.Sum256(wire.MustMarshal(parts))
	return digest(sum[:])
}

// A Key names a chain.
type Key struct {
	_         struct{} `cbor:",toarray"`
	Origin    string
	Partition record.Partition
}

// Owns reports whether a log is one that the chain can summarise.
func (k Key) Owns(log frontier.Log) bool {
	return log.Origin == k.Origin && log.Partition == k.Partition && log.Lane.Shared()
}

// A Scope says what a piece is of. Each thing with a record in New has a row, made from
// its records in all three lists. Those are disjoint, and together they are the cut.
type Scope struct {
	_       struct{} `cbor:",toarray"`
	Key     Key
	Base    []frontier.Span // held by the importer as records
	Earlier []frontier.Span // summarised by the pieces before; empty unless this is a patch
	New     []frontier.Span
	Asks    []format.Ask // in order of thing
}

// Opening returns the scope of a first summary, for an importer that holds some records and has been offered others.
func Opening(key Key, held frontier.Frontier, offered []frontier.Span) Scope {
	cut := frontier.Of(held.Spans(), offered)
	// Where little is held, nearly every thing has a row anyway.
	if news := cut.Minus(held); frontier.Count(news) <= frontier.Count(held.Spans()) {
		return Scope{Key: key, Base: held.Spans(), New: news}
	}
	return Scope{Key: key, New: cut.Spans()}
}

// SetAsks gives the scope those of some asks that are worth sending, for a piece of at most so many bytes.
//
// The asks of an opening are guesses, since the importer cannot know which things will have a row, and they cross with each
// tier before any of it comes. So they are kept light. A fact that needs an answer is queued until a patch has asked.
func (s *Scope) SetAsks(asks []format.Ask, most int64) {
	const leastRoom, share = 512, 200
	if s.Asks = asks[:min(len(asks), mostAsks)]; s.IsPatch() {
		return
	}
	heavy := func() bool { return int64(len(wire.MustMarshal(s.Asks))) > max(leastRoom, most/share) }
	if !heavy() {
		return
	}
	s.Asks = slices.DeleteFunc(s.Asks, func(a format.Ask) bool {
		return !slices.ContainsFunc(a.Facts, func(q format.Question) bool { return len(q.Names) > 0 })
	})
	if len(s.Asks) == 0 || heavy() {
		s.Asks = nil
	}
}

// IsPatch reports whether the scope extends a chain.
func (s *Scope) IsPatch() bool { return len(s.Earlier) > 0 }

// Cut returns all the records that the scope's rows reflect.
func (s *Scope) Cut() frontier.Frontier { return frontier.Of(s.Base, s.Earlier, s.New) }

const mostSpans, mostAsks = 1 << 12, 1 << 14

// Check says why a scope that another network has sent makes no sense.
func (s *Scope) Check() error {
	all := slices.Concat(s.Base, s.Earlier, s.New)
	if len(all) > mostSpans || len(s.Asks) > mostAsks {
		return fmt.Errorf("a summary has at most %d spans and %d asks", mostSpans, mostAsks)
	}
	if slices.ContainsFunc(all, func(span frontier.Span) bool { return !span.Valid() || !s.Key.Owns(span.Log) }) ||
		frontier.Count(all) != frontier.Count(s.Cut().Spans()) {
		return errors.New("a summary is of disjoint spans, in the shared lanes of one partition")
	}
	return nil
}

// A Signed is what the origin answers to a scope and some tiers.
type Signed struct {
	_         struct{} `cbor:",toarray"`
	Basis     Basis
	Signer    trust.KeyID
	Signature []byte
	Body      []byte
}

// A Piece is a part of a summary, as the importing network keeps it.
type Piece struct {
	_      struct{} `cbor:",toarray"`
	Scope  Scope
	Tiers  Tiers // one, Later or All
	Signed Signed

	// The rest is the importer's own word, as its import points are.
	At      watermark.Point // the cut has all that the origin saved before this
	By      string          // the store that fetched it
	Follows digest          // the state of the chain that a patch is for
}

const purpose = "summary 1"

func (p *Piece) message() []byte {
	body := sha256.Sum256(p.Signed.Body)
	return wire.MustMarshal([]any{p.Scope, p.Tiers, p.Signed.Basis, body})
}

// Verify has the piece's signature checked, against the key of its Signer.
func (p *Piece) Verify(check func(purpose string, msg, sig []byte) error) error {
	return check(purpose, p.message(), p.Signed.Signature)
}

// Rows returns those of the piece's body.
func (p *Piece) Rows() (*format.Rows, error) {
	return format.Open(p.Scope.Key.Origin, p.Scope.Key.Partition, p.Signed.Body)
}

// Check reads all the rows. It returns a run of them, unless they are a patch's, and what they hold.
func (p *Piece) Check() (run []byte, contents format.Contents, err error) {
	rows, err := p.Rows()
	if err == nil && p.Scope.IsPatch() {
		contents, err = rows.Check()
	} else if err == nil {
		run, contents, err = picture.LayOut(rows)
	}
	return run, contents, err
}

// Precedence returns the lane with whose precedence a piece waits for a core, to be made or checked. A link
// waits for the first pieces, so they go ahead of judging, of which a link's return brings a great deal.
func (s *Scope) Precedence() frontier.Lane {
	if s.IsPatch() {
		return frontier.Bulk
	}
	return frontier.Urgent
}
