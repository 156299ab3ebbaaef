package summarysync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/storage/picture"
)

// A Due is a chain that no longer stands, and has yet to be compared with the records.
type Due struct {
	*Chain
	Lost   bool // some of its records will never come
	fate   fate
	policy *verdict.Policy
	since  time.Time // when it was last seen not to be ready
}

// InUse reports whether a partition has a chain that stands or is due. Its imported blocks
// must not be joined meanwhile, since they would no longer say which records were of which piece.
func (h *Holder) InUse(key Key) bool {
	s := h.slot(key)
	return s != nil && (s.chain.Load() != nil || s.waiting.Load() > 0)
}

// Due returns the chains whose records have all come, or never will: their origin has left, or an import point has long been past theirs.
func (h *Holder) Due(imported func(Key) watermark.Point) (ready []Due) {
	const patience = 10 * time.Minute
	for key, s := range h.slots {
		if s.waiting.Load() == 0 {
			continue
		}
		point, release := imported(key), s.take()
		for i, d := range s.due {
			d.Lost = len(d.cut.Minus(h.Logs.Frontier(key.Partition))) > 0
			if d.Lost && d.fate != safe {
				s.due[i].since = time.Now()
			} else if h.Left(key.Origin) {
				ready = append(ready, d)
			} else if d.Lost && (s.chain.Load() != nil || h.Later(key.Origin, d.At, point)) {
				s.due[i].since = time.Now()
			} else if !d.Lost || time.Since(d.since) > patience {
				ready = append(ready, d)
			}
		}
		release()
	}
	return ready
}

// A Progress says how far a replica is with comparing a chain.
type Progress uint8

// The stages.
const (
	Unknown Progress = iota // it has no such chain, or has forgotten it
	Pending
	Compared
)

// Progress returns this replica's with the chain that has a tip. One that it leaves to another store is not pending.
func (h *Holder) Progress(t Tip, self string) Progress {
	s := h.slot(t.Key)
	if s == nil {
		return Unknown
	}
	defer s.take()()
	owes := func(c *Chain) bool { return c != nil && c.By == self && c.after(t.State) > 0 }
	switch done := s.compared; {
	case done != nil && done.after(t.State) > 0:
		return Compared
	case owes(s.chain.Load()) || slices.ContainsFunc(s.due, func(d Due) bool { return owes(d.Chain) }):
		return Pending
	}
	return Unknown
}

// NoteCompared says that this replica has compared a chain, so that the others need not.
func (h *Holder) NoteCompared(d Due) {
	s := h.slot(d.Opening.Key)
	defer s.take()()
	s.compared = d.Chain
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

const mostShown = 3

// ErrUnreadable means that this replica's copy of a piece is damaged. Another's may do.
var ErrUnreadable = errors.New("this replica cannot read it")

// ErrSilent means that a summary told of no hazard where its records give one. Under its own policy, they may give none.
var ErrSilent = errors.New("it was made under a policy that this store does not have, and leaves out hazards")

// Compare makes each piece of a chain again, from the records. It returns the first
// that they contradict, if any. An error means that some piece could not be compared.
func (h *Holder) Compare(ctx context.Context, d Due) (_ *Lie, err error) {
	key := d.Opening.Key
	if d.Lost {
		return nil, errors.New("some of its records have never come")
	}
	all, err := h.lumpsOf(key)
	if err != nil {
		return nil, err
	}
	again := remaker{stock: h.Picture.Stock(key.Origin, key.Partition)}
	defer again.stock.Empty()
	for _, l := range d.links {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		var differences []format.Difference
		p, why := h.files.read(l.place)
		if why != nil {
			why = errors.Join(ErrUnreadable, why)
		} else {
			differences, why = h.compare(&again, d, p, new(all.fit(&p.Scope)))
		}
		if len(differences) > 0 {
			return &Lie{retiredPrefix + l.place.file.name, differences}, nil
		}
		err = cmp.Or(err, why)
	}
	return nil, err
}

// A remaker makes a chain's bodies in turn. Two of the tiers come of the same work.
type remaker struct {
	stock  *picture.Stock
	policy *verdict.Policy
	scope  digest
	made   map[Tiers][]byte // of those
	told   *[]string        // the chain's Hazards, once they are needed
}

func (r *remaker) body(policy *verdict.Policy, scope *Scope, tiers Tiers) (_ []byte, err error) {
	if name := digestOf(scope); r.made[tiers] == nil || r.policy != policy || r.scope != name {
		r.policy, r.scope = policy, name
		r.made, err = bodies(r.stock, policy.Shared(), scope, tiers)
	}
	return r.made[tiers], err
}

func (h *Holder) compare(again *remaker, d Due, p *Piece, f *fit) ([]format.Difference, error) {
	said, err := p.Rows()
	if err != nil {
		return nil, err
	}
	key, policy := d.Opening.Key, d.policy
	if now := h.basis(key.Origin); p.Signed.Basis == now.basis {
		policy = now.policy
	} else if policy == nil || p.Signed.Basis != d.Basis {
		// Only its policy could say what it may leave out.
		lies, err := h.inventions(said, f.touched, func(string) bool { return true })
		if len(lies) > 0 || err != nil {
			return lies, err
		}
		return nil, h.silence(again, d, p, f)
	}
	made, err := again.body(policy, &f.Scope, p.Tiers)
	if err != nil || bytes.Equal(made, p.Signed.Body) {
		return nil, err
	}
	recorded, err := format.Open(key.Origin, key.Partition, made)
	if err != nil {
		return nil, err
	}
	return h.unexplained(said, recorded, f)
}

// silence returns ErrSilent if a piece, made again under the policy in force, has hazards that its chain never told of.
// Those that only a later treaty or revocation has freed were rightly left out.
func (h *Holder) silence(again *remaker, d Due, p *Piece, f *fit) error {
	key, now := d.Opening.Key, h.Policy()
	if again.told == nil {
		again.told = new(h.Hazards(d))
	}
	var untold []string
	for i, policy := range []*verdict.Policy{now, format.Sparest(now, key.Origin, p.Signed.Basis)} {
		made, err := again.body(policy, &f.Scope, p.Tiers)
		if err != nil {
			return err
		}
		recorded, err := format.Open(key.Origin, key.Partition, made)
		if err != nil {
			return err
		}
		untold = slices.DeleteFunc(hazardsOf(recorded, now), func(fact string) bool {
			_, told := slices.BinarySearch(*again.told, fact)
			_, still := slices.BinarySearch(untold, fact)
			return told || i > 0 && !still
		})
		if slices.Sort(untold); len(untold) <= f.misplaced {
			return nil
		}
	}
	return fmt.Errorf("%w, such as %.120q", ErrSilent, untold[:min(len(untold), mostShown)])
}

// Hazards returns each fact on which some piece of a chain has a hazard, with who told of that, as far as the pieces can be read.
func (h *Holder) Hazards(d Due) (facts []string) {
	policy := h.Policy()
	for _, l := range d.links {
		p, err := h.files.read(l.place)
		if err != nil {
			continue
		}
		if rows, err := p.Rows(); err == nil {
			facts = append(facts, hazardsOf(rows, policy)...)
		}
	}
	slices.Sort(facts)
	return slices.Compact(facts)
}

func hazardsOf(rows *format.Rows, policy *verdict.Policy) (facts []string) {
	reader := rows.Read()
	for t := reader.Next(); t != nil; t = reader.Next() {
		for _, row := range t.Rows {
			rule := policy.Rule(t.Name, row.Attribute)
			for _, e := range row.Entries {
				if e.Marks.IsClaim() && rule.Sense(e.Value) == treaty.Hazard {
					facts = append(facts, fmt.Sprintf("%s %s, by %s", t.Name, row.Attribute, strings.TrimSpace(e.Teller.Source+" "+e.Teller.WitnessName)))
				}
			}
		}
	}
	return facts
}
