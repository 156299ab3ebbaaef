package backup_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/peers"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/archive"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/backup"
	"example.org/entente/internal/testkit/member"
)

// replicas stands in for a store. It takes every block, and notes what it was told.
type replicas struct {
	backup.Store
	held     inventory.Held
	pointAt  []int // the replicas that were given a sound inventory, and lacked nothing of it
	restored bool
}

func (*replicas) BeginRestore(context.Context, *metadata.State) error { return nil }
func (*replicas) Unvouched(*block.Block) (int64, bool)                { return 0, false }
func (r *replicas) EndRestore(context.Context) error                  { r.restored = true; return nil }

func (r *replicas) Admit(_ context.Context, _ string, _ bool, blocks []block.Block) ([]answer.Loaded, error) {
	for _, b := range blocks {
		r.held.Add(b.Span)
	}
	return nil, nil
}

func (r *replicas) Tally(_ context.Context, replica int, v *inventory.Inventory, _, damaged bool) (int64, error) {
	lacking := len(r.held.Lacks(v.Spans))
	if lacking == 0 && !damaged {
		r.pointAt = append(r.pointAt, replica)
	}
	return int64(lacking), nil
}

// A rig loads archives into norvale.
type rig struct {
	*testing.T
	replicas
	norvale, tessaly *member.Member
	service          *backup.Service
}

func run(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, replicas: replicas{held: inventory.Held{}}}
		r.norvale, r.tessaly = member.Pair(t)
		m, err := placement.Plan(nil, placement.Map{Copies: 3, Stores: []placement.Node{
			{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "c", Address: "c:1"},
		}})
		if err != nil {
			t.Fatal(err)
		}
		r.service = backup.New(backup.Config{
			Identity: r.norvale.Identity, Board: r.norvale.Board, Keeper: r.norvale.Keeper, Store: &r.replicas, Log: slog.New(slog.DiscardHandler),
			Peers: &peers.Table{Config: peers.Config{Layout: func() peers.Layout { return peers.Layout{Now: m} }}},
		})
		test(r)
	})
}

// contents returns two of a member's blocks, and then its inventory of them.
func contents(of *member.Member, scope inventory.Scope) []archive.Entry {
	closure, other := of.Block(frontier.Urgent, frontier.Range{To: 2}, "closed"), of.Block(frontier.Bulk, frontier.Range{To: 3}, "open")
	v := inventory.Sign(of.Identity, inventory.Subject{Network: of.Identity.Network, Scope: scope}, 1, 1, []frontier.Span{closure.Span, other.Span})
	return []archive.Entry{{Block: &closure}, {Block: &other}, {Inventory: v}}
}

func (r *rig) write(maker *member.Member, addressee string, entries []archive.Entry) []byte {
	var file bytes.Buffer
	w, err := archive.NewWriter(&file, archive.Label{Network: maker.Identity.Network, For: addressee}, maker.Identity, maker.Board.State().Recipients("norvale"))
	if err != nil {
		r.Fatal(err)
	}
	for _, e := range entries {
		err = errors.Join(err, w.Write(e))
	}
	if err = errors.Join(err, w.Close()); err != nil {
		r.Fatal(err)
	}
	return file.Bytes()
}

func (r *rig) load(file []byte, how backup.Loading) (answer.Loaded, error) {
	return r.service.Load(r.Context(), bytes.NewReader(file), how)
}

func TestOnlyAWholeDriveGivesAnImportPoint(t *testing.T) {
	for _, c := range []struct {
		name    string
		change  func(*rig, []archive.Entry) []archive.Entry
		damaged bool
		logs    int
		refused int
		pointAt []int
	}{
		{name: "whole", logs: 2, pointAt: []int{0, 1, 2}},
		{name: "after a damaged part", damaged: true, logs: 2},
		{name: "without the closure", logs: 1, change: func(_ *rig, e []archive.Entry) []archive.Entry { return e[1:] }},
		{name: "with a home-only block", logs: 2, refused: 1, change: func(r *rig, e []archive.Entry) []archive.Entry {
			private := r.tessaly.Block(frontier.Home, frontier.Range{To: 1}, "closed")
			return slices.Insert(e, 0, archive.Entry{Block: &private})
		}},
		{name: "with the closure struck from its inventory too", logs: 1, refused: 1, change: func(_ *rig, e []archive.Entry) []archive.Entry {
			e[2].Inventory.Spans = []frontier.Span{e[1].Block.Span}
			return e[1:]
		}},
		{name: "with a backup's inventory", logs: 2, refused: 1, change: func(r *rig, _ []archive.Entry) []archive.Entry {
			return contents(r.tessaly, inventory.Whole)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			run(t, func(r *rig) {
				entries := contents(r.tessaly, inventory.Shared)
				if c.change != nil {
					entries = c.change(r, entries)
				}
				got, err := r.load(r.write(r.tessaly, "norvale", entries), backup.Loading{Carried: true, Damaged: c.damaged})
				if err != nil || len(r.held) != c.logs || len(got.Refused) != c.refused || !slices.Equal(r.pointAt, c.pointAt) {
					r.Errorf("got %+v, %v, with blocks of %d logs and a point at %v", got, err, len(r.held), r.pointAt)
				}
			})
		})
	}
}

func TestADriveThatIsCutShortKeepsWhatCame(t *testing.T) {
	run(t, func(r *rig) {
		entries := contents(r.tessaly, inventory.Shared)
		file := r.write(r.tessaly, "norvale", entries)
		kept := map[int]bool{}
		for size := range len(file) {
			clear(r.held)
			if _, err := r.load(file[:size], backup.Loading{Carried: true}); !errors.Is(err, rpc.ErrRefused) {
				r.Fatalf("%d of %d bytes: %v", size, len(file), err)
			}
			kept[len(r.held)] = true
		}
		if !kept[1] || !kept[2] {
			r.Errorf("the cuts kept only these numbers of blocks: %v", kept)
		}
	})
}

func TestOnlyAWholeBackupEndsARestore(t *testing.T) {
	for missing := range 2 {
		run(t, func(r *rig) {
			got, err := r.load(r.write(r.norvale, "", contents(r.norvale, inventory.Whole)[missing:]), backup.Loading{})
			if err != nil || got.Lacking != int64(missing) || r.restored != (missing == 0) {
				r.Errorf("without %d blocks: %+v, %v; restored: %v", missing, got, err, r.restored)
			}
		})
	}
}

func TestAnArchiveForAnotherPurposeIsRefusedWhole(t *testing.T) {
	run(t, func(r *rig) {
		for _, c := range []struct {
			maker     *member.Member
			addressee string
			carried   bool
		}{{r.tessaly, "ostrand", true}, {r.tessaly, "norvale", false}, {r.tessaly, "", false}, {r.norvale, "", true}, {r.norvale, "tessaly", false}} {
			_, err := r.load(r.write(c.maker, c.addressee, contents(c.maker, inventory.Shared)), backup.Loading{Carried: c.carried})
			if !errors.Is(err, rpc.ErrRefused) || len(r.held) > 0 {
				r.Errorf("from %s for %q, loaded as carried: %v, gave %v and took %v", c.maker.Identity.Network, c.addressee, c.carried, err, r.held)
			}
		}
	})
}
