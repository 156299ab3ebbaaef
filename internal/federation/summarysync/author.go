package summarysync

import (
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/format/block"
	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// A Request asks an origin for a piece.
type Request struct {
	_     struct{} `cbor:",toarray"`
	Scope Scope
	Tiers Tiers    // one, Later or All
	Basis Basis    // unless zero, the only one that is of use
	Most  int64    // the bytes past which the history would do as well
	Via   []string // the networks that it has come through, before the caller
}

// Check says why a request makes no sense.
func (r *Request) Check() error {
	if !slices.Contains([]Tiers{Urgent, Hazards, Rest, Later, All}, r.Tiers) || r.Scope.IsPatch() && (r.Tiers == Hazards || r.Tiers == Rest || r.Basis == Basis{}) {
		return errors.New("a piece is of one tier, of the later two or of all, and a patch has a stated basis and never parts the later two")
	}
	return r.Scope.Check()
}

// MostBody bounds a piece.
const MostBody = 32 << 20

// ErrBulky means that a piece would be over the Most that was asked for. Asking again soon is no use.
var ErrBulky = errors.New("the summary would save too little")

// An Author makes the pieces of a store's own network. It is safe for concurrent use.
type Author struct {
	Picture *picture.Picture
	Signer  block.Signer

	mu     sync.Mutex
	spare  map[digest][]byte // bodies that were made along with another, until they are asked for
	bytes  int
	stocks [record.Partitions]*picture.Stock
	idle   [record.Partitions]*time.Timer // each empties its stock
}

// Make returns a piece, or why it cannot be had from this store.
func (a *Author) Make(policy *verdict.Policy, req *Request) (Signed, error) {
	return a.MakeWithout(policy, req, func(frontier.Span) bool { return false })
}

// MakeWithout is Make, and does not read the spans of the base that are known to add to no row.
func (a *Author) MakeWithout(policy *verdict.Policy, req *Request, idle func(frontier.Span) bool) (Signed, error) {
	policy = policy.Shared()
	p := Piece{Scope: req.Scope, Tiers: req.Tiers, Signed: Signed{Basis: format.Basis(policy, req.Scope.Key.Origin), Signer: a.Signer.KeyID()}}
	if req.Basis != (Basis{}) && req.Basis != p.Signed.Basis {
		return Signed{}, errors.New("the two networks' policies differ")
	}
	name := func(tier Tiers) digest { return digestOf(req.Scope, tier, p.Signed.Basis) }
	if p.Signed.Body = a.take(name(req.Tiers)); p.Signed.Body == nil {
		read := req.Scope
		read.Base = slices.DeleteFunc(slices.Clone(read.Base), idle)
		made, err := bodies(a.stock(req.Scope.Key), policy, &read, req.Tiers)
		if err != nil {
			return Signed{}, err
		}
		size := 0
		for _, body := range made {
			size += len(body)
		}
		if int64(size) > min(req.Most, MostBody) {
			return Signed{}, ErrBulky
		}
		if p.Signed.Body = made[req.Tiers]; req.Tiers == Hazards {
			a.keep(name(Rest), made[Rest])
		}
	}
	p.Signed.Signature = a.Signer.Sign(purpose, p.message())
	return p.Signed, nil
}

// stock returns a partition's, which lasts from one round of patches to the next.
func (a *Author) stock(key Key) *picture.Stock {
	const lasts = 2 * latestPatch
	a.mu.Lock()
	defer a.mu.Unlock()
	p := key.Partition
	if a.stocks[p] == nil {
		a.stocks[p] = a.Picture.Stock(key.Origin, p)
		a.idle[p] = time.AfterFunc(lasts, a.stocks[p].Empty)
	}
	a.idle[p].Reset(lasts)
	return a.stocks[p]
}

func (a *Author) keep(name digest, body []byte) {
	const mostBytes, longest = 32 << 20, 10 * time.Minute
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.spare == nil {
		a.spare = map[digest][]byte{}
	}
	if a.spare[name] == nil && a.bytes+len(body) <= mostBytes {
		a.spare[name], a.bytes = body, a.bytes+len(body)
		time.AfterFunc(longest, func() { a.take(name) })
	}
}

func (a *Author) take(name digest) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	body := a.spare[name]
	delete(a.spare, name)
	a.bytes -= len(body)
	return body
}
