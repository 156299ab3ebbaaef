package summary

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	format "entente/internal/format/summary"
	"entente/internal/storage/picture"
	"entente/internal/verdict"
)

// A Due is a chain that no longer stands, and has yet to be compared with the records.
type Due struct {
	*Chain
	policy *verdict.Policy
	since  time.Time
}

// InUse reports whether a partition has a chain that stands or is due. Its imported blocks
// must not be joined meanwhile, since they would no longer say which records were of which piece.
func (h *Holder) InUse(key Key) bool {
	s := h.slot(key)
	return s != nil && (s.chain.Load() != nil || s.waiting.Load() > 0)
}

// Due returns the chains whose records have all come, and gives up on those whose records never will.
func (h *Holder) Due() (ready []Due) {
	const patience = 10 * time.Minute
	for key, s := range h.slots {
		if s.waiting.Load() == 0 {
			continue
		}
		release := s.take()
		for i, d := range slices.Backward(s.due) {
			if len(d.cut.Minus(h.Logs.Frontier(key.Partition))) == 0 {
				ready = append(ready, d)
			} else if s.chain.Load() != nil {
				s.due[i].since = time.Now()
			} else if time.Since(d.since) > patience {
				h.release(s, i)
			}
		}
		release()
	}
	return ready
}

// Release says that a chain has been compared, here or at another replica.
func (h *Holder) Release(d Due) {
	s := h.slot(d.Opening.Key)
	defer s.take()()
	if i := slices.IndexFunc(s.due, func(other Due) bool { return other.Chain == d.Chain }); i >= 0 {
		h.release(s, i)
	}
}

func (h *Holder) release(s *slot, i int) {
	for _, l := range s.due[i].links {
		h.files.use(l.place.file, -1)
	}
	s.due = slices.Delete(s.due, i, i+1)
	s.waiting.Store(int32(len(s.due)))
}

// Tidy retires the files of the chains that have been released.
func (h *Holder) Tidy() error { return h.files.tidy() }

// A Lie is a piece that its origin's own records contradict. Both are signed.
type Lie struct {
	File        string // where the piece is kept, once retired
	Differences []format.Difference
}

var errOtherBasis = errors.New("it was made under a policy that has not been in force here")

// Compare makes each piece of a chain again, from the records. It returns the first
// that differs, if any does. An error means that nothing can be said.
func (h *Holder) Compare(ctx context.Context, d Due) (lie *Lie, err error) {
	key := d.Opening.Key
	stock := h.Picture.Stock(key.Origin, key.Partition)
	defer stock.Empty()
	for _, l := range d.links {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		p, why := h.files.read(l.place)
		if why == nil {
			lie, why = h.compare(stock, d, p)
		}
		if lie != nil {
			lie.File = retiredPrefix + l.place.file.name
			return lie, nil
		}
		if why != nil {
			err = why
		}
	}
	return nil, err
}

func (h *Holder) compare(stock *picture.Stock, d Due, p *Piece) (*Lie, error) {
	const mostShown = 3
	key, policy := d.Opening.Key, d.policy
	if now := h.basis(key.Origin); p.Signed.Basis == now.basis {
		policy = now.policy
	} else if policy == nil || p.Signed.Basis != d.Basis {
		return nil, errOtherBasis
	}
	made, err := bodies(stock, policy, &p.Scope, p.Tiers)
	if err != nil || bytes.Equal(made[p.Tiers], p.Signed.Body) {
		return nil, err
	}
	said, err := p.Rows()
	if err != nil {
		return nil, err
	}
	recorded, err := format.Open(key.Origin, key.Partition, made[p.Tiers])
	if err != nil {
		return nil, err
	}
	if differences := format.Differences(said, recorded, mostShown); len(differences) > 0 {
		return &Lie{Differences: differences}, nil
	}
	return nil, nil
}
