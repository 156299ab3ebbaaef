package metadata_test

import (
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
)

func TestOnlyALossBeforeAStoreHasRunWhereItLastCameIsARebuilding(t *testing.T) {
	type steps []func(*admin.Network) error
	move := func(address string) func(*admin.Network) error {
		spec := storeSpec("s1")
		spec.Address = address
		return func(n *admin.Network) error { return n.Move(spec) }
	}
	home, away, takeOver := move(storeSpec("s1").Address), move("away:1"), (*admin.Network).TakeOver
	for name, c := range map[string]struct {
		steps   steps
		rebuilt bool
	}{
		"moved":                        {steps{runWhole, away}, true},
		"moved and run":                {steps{away, runWhole}, false},
		"given the same address again": {steps{away, runWhole, away}, false},
		"back where it ran":            {steps{runWhole, away, runWhole, home}, true},
		"back where it took over":      {steps{takeOver, away, runWhole, home}, true},
		"back and run":                 {steps{runWhole, away, home, runWhole}, false},
		"back with a takeover":         {steps{runWhole, away, home, takeOver}, false},
	} {
		n, _ := allies()
		for _, step := range c.steps {
			check(step(n))
		}
		for from, docs := range map[string][]metadata.Document{"all": n.State.Documents(), "the starting": n.State.StartingDocuments()} {
			left := must(metadata.Build(n.State.Anchor(), docs...)).LeftByMoves(metadata.Loss{Disks: []string{"s1/1"}})
			if len(left) > 0 != c.rebuilt {
				t.Errorf("%s: by %s documents, %q are left behind", name, from, left)
			}
		}
	}
}

func runWhole(n *admin.Network) error {
	node, _ := n.State.LatestMap().Store("s1")
	return n.Add(n.State.NewRanAt(n.Nodes["s1"].Identity, node.Address))
}

func TestAStoreThatNeverMovedHasNothingToNoteInItsFolder(t *testing.T) {
	n, _ := allies()
	before := len(n.State.StartingDocuments())
	if check(runWhole(n)); len(n.State.StartingDocuments()) != before {
		t.Error("a folder that is read-only would raise an alarm")
	}
}
