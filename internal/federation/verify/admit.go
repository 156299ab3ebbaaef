package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/logstore"
)

// A Consignment is good blocks that are stored together.
type Consignment struct {
	Blocks     []block.Block
	Reduction  *logstore.Reduction // of exactly those blocks, which are then of one partition; or nil
	Unfinished bool                // the importer has many more records of that partition to fetch
	Took       time.Duration       // for the importer to get a core, and make the reduction
}

// ErrBadBlock means that the sender is at fault, so asking again soon is no use.
var ErrBadBlock = errors.New("block refused")

// Admit checks blocks from another network, and stores the good ones on a
// majority of replicas. done is called once the slowest replica has finished with
// them, which may be after it returns. Blocks from an archive have no partner, and
// their endpoint only names the archive's maker: it cannot be asked for an unknown key.
func (v *Verifier) Admit(partner string, from rpc.Endpoint, blocks []block.Block, done func()) error {
	return v.admit(partner, from, blocks, v.AccountOpen, done)
}

// AdmitPastAccount is Admit for blocks that have been allowed past their origin's full account.
func (v *Verifier) AdmitPastAccount(partner string, from rpc.Endpoint, blocks []block.Block) error {
	return v.admit(partner, from, blocks, nil, func() {})
}

// admit is given no accountOpen for blocks that pass their account.
func (v *Verifier) admit(partner string, from rpc.Endpoint, blocks []block.Block, accountOpen func(origin string) error, done func()) error {
	var users sync.WaitGroup
	defer func() { go func() { users.Wait(); done() }() }()
	if partner != "" {
		if err := v.LinkOpen(partner); err != nil {
			return err
		}
	}
	blocks, err := sift(v, partner, blocks, func(b block.Block) error { return v.screen(from, b, accountOpen) })
	for i := range blocks {
		// No seal covers them, so only home's own word on its own blocks will do.
		if b := &blocks[i]; partner != "" || from.Node != v.home || !b.HasSeams() && (b.Span.Log.Origin != v.home || !b.HasPositions()) {
			b.Positions = nil
		}
	}
	if accountOpen == nil {
		return errors.Join(err, v.admitChecked(partner, from, checksOf(blocks), Consignment{}, v.Keeper.AdmitPastAccount, &users))
	}
	groups, rest := divideIntoPasses(blocks)
	wait := v.admitInPasses(partner, from, groups, &users)
	return errors.Join(err, v.admitChecked(partner, from, checksOf(rest), Consignment{}, v.Keeper.Admit, &users), wait())
}

// screen refuses a block from a link that is not to be unpacked at all.
func (v *Verifier) screen(from rpc.Endpoint, b block.Block, accountOpen func(origin string) error) error {
	if from.Transport == nil {
		return nil
	}
	if !v.Board.State().EverMember(b.Span.Log.Origin) {
		return fmt.Errorf("%w: %.120q is of no member of the treaty", ErrBadBlock, b.Span)
	}
	if origin := b.Span.Log.Origin; v.Board.State().Paused(origin) {
		return fmt.Errorf("%w: %s has paused %s", rpc.ErrUnavailable, v.home, origin)
	}
	if accountOpen == nil {
		return nil
	}
	return accountOpen(b.Span.Log.Origin)
}

func checksOf(blocks []block.Block) []*block.Check {
	checks := make([]*block.Check, len(blocks))
	for i, b := range blocks {
		checks[i] = b.Check()
	}
	return checks
}

func blocksOf(checks []*block.Check) []block.Block {
	blocks := make([]block.Block, len(checks))
	for i, c := range checks {
		blocks[i] = *c.Block
	}
	return blocks
}

// admitChecked finishes some checks, and stores the good blocks. Their reduction, if
// there is one, goes along only if all of them are good and can be stored together.
func (v *Verifier) admitChecked(partner string, from rpc.Endpoint, checks []*block.Check, reduced Consignment, admitStamps stampCheck, users *sync.WaitGroup) error {
	var reseals map[frontier.Span]*block.Seal
	if from.Transport != nil {
		reseals = v.askReseals(blocksOf(checks))
	}
	// Vetting may wait for the sender, so it is over before any span is claimed.
	vetted, err := sift(v, partner, checks, func(c *block.Check) error {
		if err := v.vet(from, c, reseals[c.Block.Span], admitStamps); err != nil {
			if errors.Is(err, ErrUnvouched) && c.Block.Span.Log.Origin == v.home {
				v.CheckUnvouched(c.Block)
			}
			return err
		}
		return v.CheckReturned(cmp.Or(partner, from.Node), c.Block)
	})
	return errors.Join(err, v.apart(vetted, func(some []*block.Check) error {
		good, err := sift(v, partner, some, func(c *block.Check) error { return v.checkHistory(c.Block) })
		var odd []string
		for _, c := range good {
			odd = append(odd, c.Odd...)
		}
		if why := v.IndexNames(v.ctx, odd); why != nil {
			return errors.Join(err, why)
		}
		c := Consignment{Blocks: blocksOf(good)}
		if len(good) == len(checks) {
			c.Reduction, c.Took = reduced.Reduction, reduced.Took
		}
		if why := v.Put(c, users); why != nil {
			return errors.Join(err, why)
		}
		return err
	}))
}

// sift returns the blocks that pass a test, up to the first that is the sender's fault.
func sift[Block any](v *Verifier, partner string, blocks []Block, test func(Block) error) (good []Block, err error) {
	for _, b := range blocks {
		why := test(b)
		if why == nil {
			good = append(good, b)
		} else if err = errors.Join(err, why); errors.Is(why, ErrBadBlock) {
			if partner != "" && !errors.Is(why, errOriginLeft) {
				v.Fault(partner, why)
			}
			// A relay cannot know which blocks were a thief's, so the honest ones after one still count.
			if !errors.Is(why, ErrUnvouched) {
				break
			}
		}
	}
	return good, err
}

// Vet checks that a block is what its origin signed, and is not post-dated.
func (v *Verifier) Vet(from rpc.Endpoint, c *block.Check, reseal *block.Seal) error {
	return v.vet(from, c, reseal, v.Keeper.Admit)
}

// A stampCheck is the Keeper's Admit or AdmitPastAccount.
type stampCheck func(context.Context, *block.Block, map[record.Era]int32) error

func (v *Verifier) vet(from rpc.Endpoint, c *block.Check, reseal *block.Seal, admitStamps stampCheck) error {
	ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
	defer cancel()
	b := c.Block
	newest, err := v.verify(ctx, from, c)
	if err != nil {
		return err
	}
	if from.Transport != nil {
		if err := v.ReplaceStolenSeal(b, reseal); err != nil {
			return err
		}
	}
	if b.Span.Log.Origin == v.home {
		b.Treaty = 0
		return nil
	}
	if err := admitStamps(ctx, b, newest); err != nil {
		return fmt.Errorf("check the stamps of %s: %w", b.Span, err)
	}
	if treaty := v.Board.State().Treaty(); treaty != nil {
		b.Treaty = treaty.Version
	}
	return nil
}

func (v *Verifier) verify(ctx context.Context, from rpc.Endpoint, c *block.Check) (map[record.Era]int32, error) {
	done := func() {}
	if !c.Read() {
		done = v.CoreFor(c.Block.Span)
	}
	newest, err := c.Verify(v.Board.State())
	done()
	if errors.Is(err, metadata.ErrUnknownKey) && from.Transport != nil {
		// The key may have been certified during the cut.
		if err := v.Board.SyncWith(ctx, from); err != nil {
			return nil, fmt.Errorf("fetch the key that sealed %s: %w", c.Block.Span, err)
		}
		newest, err = c.Verify(v.Board.State())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadBlock, err)
	}
	return newest, nil
}
