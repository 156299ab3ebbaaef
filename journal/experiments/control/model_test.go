package control

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func want(t *testing.T, found bool, name string, m Model, flaws ...Flaw) {
	trace, states := m.Find(flaws...)
	if t.Logf("%s (%d states) %s", name, states, strings.Join(trace, "; ")); found != (trace != nil) {
		t.Errorf("%s: want a counterexample: %t", name, found)
	}
}

func TestPaxos(t *testing.T) {
	want(t, false, "safe on sound disks, or a wiped one", Model{Protocol: Paxos, Values: "abc", Fault: Wipe}, TwoWinners)
	want(t, true, "a rollback decides twice", Model{Protocol: Paxos, Values: "ab", Fault: Rollback, Victim: 1}, TwoWinners)
	want(t, false, "unless no store may be down", Model{Protocol: Paxos, Values: "ab", Fault: Rollback, Slow: true, Everyone: true}, TwoWinners)
	want(t, true, "a promise outlasts a refill", Model{Protocol: Paxos, Values: "ab", Fault: Wipe, Slow: true}, TwoWinners)
	want(t, true, "a replica that is copying promises", Model{Protocol: Paxos, Values: "ab", Maps: 1}, TwoWinners)
}

func TestClaims(t *testing.T) {
	want(t, true, "0.1.0 burns a name", Model{Values: "ab"}, Burnt)
	for _, values := range []string{"abc", "aba"} {
		want(t, false, "withdrawing, "+values, Model{Protocol: Withdraw, Values: values}, TwoWinners, Burnt, Hidden)
	}
	want(t, false, "with a wipe", Model{Protocol: Withdraw, Values: "ab", Fault: Wipe}, TwoWinners, Burnt, Hidden, Split)
	want(t, true, "a rollback grants twice", Model{Protocol: Withdraw, Values: "ab", Fault: Rollback}, TwoWinners)
	want(t, true, "a claimant's death leaves a clash", Model{Protocol: Withdraw, Values: "ab"}, Abandoned)
	for _, fault := range []Fault{Wipe, Rollback} {
		want(t, false, "every grant shows", Model{Protocol: Withdraw, Values: "ab", Fault: fault, Slow: true}, Hidden, Split)
	}
}

// Claims need only that a read sees every saved write, so maps are checked for that.
func TestMaps(t *testing.T) {
	want(t, true, "rivals pass a fence by number", Model{Protocol: SaveAndRead, Values: "ab", Maps: 2, MapRule: ByNumber}, TwoWinners)
	want(t, true, "a fence by digest leaves them split", Model{Maps: 2, MapRule: ByDigest}, Split)
	want(t, false, "the highest is safe, and never splits", Model{Protocol: SaveAndRead, Values: "ab", Maps: 2}, TwoWinners, Hidden, Split)
	for victim := range 4 {
		want(t, false, "a wipe in a move", Model{Protocol: SaveAndRead, Values: "ab", Maps: 1, Fault: Wipe, Victim: victim}, TwoWinners, Hidden, Split)
	}
	want(t, true, "an answer outlasts a refill", Model{Protocol: SaveAndRead, Values: "ab", Maps: 1, Fault: Wipe, Slow: true}, TwoWinners)
	want(t, true, "a move after an unnoticed rollback loses a write", Model{Protocol: SaveAndRead, Values: "a", Maps: 1, Fault: Rollback}, Hidden)
}

// revocations returns histories of 30 revocations. Before each, change may alter the signer's state.
func revocations(change func(r *rand.Rand, d *Doc)) func(*rand.Rand) []Doc {
	return func(r *rand.Rand) (docs []Doc) {
		d := Doc{Signer: 2, Size: 1}
		for name := range 30 {
			d.Name, d.Number = name, d.Number+1
			change(r, &d)
			docs = append(docs, d)
		}
		return docs
	}
}

func TestUnion(t *testing.T) {
	restarts := revocations(func(r *rand.Rand, d *Doc) {
		if r.IntN(6) == 0 {
			d.Signer, d.Number = d.Signer+1, 1
		}
	})
	restored := revocations(func(r *rand.Rand, d *Doc) { d.Number = max(1, d.Number-r.IntN(2)) })
	unequal := revocations(func(r *rand.Rand, d *Doc) { d.Size = 1 + r.IntN(4) })
	unnumbered := revocations(func(r *rand.Rand, d *Doc) { d.Number = r.IntN(2) * (d.Name + 1) })
	treaty := func(r *rand.Rand) []Doc {
		return append([]Doc{{Kind: signature, Name: 50, Signer: 2, Number: 99, Size: 1}}, unequal(r)...)
	}
	rivals := func(*rand.Rand) []Doc {
		return []Doc{{Kind: rotation, Name: 51}, {Kind: rotation, Name: 52}, {Kind: rotation, Name: 53}}
	}
	stolen := func(*rand.Rand) []Doc {
		return []Doc{{Name: 1, Signer: 1}, {Name: 2, Signer: 1}, {Kind: retirement}, {Name: 3, Signer: 1}, {Name: 4, Signer: 1}}
	}
	mended := Rules{Budget: "overdrawn", Rivals: "vouched", Resign: true}
	for _, c := range []struct {
		name    string
		history func(*rand.Rand) []Doc
		rules   Rules
		flaws   string
	}{
		{"0.1.0 keeps what came first", restarts, Rules{}, "order split"},
		{"a new life displaces a revocation", restarts, Rules{Budget: "lowest"}, "undone"},
		{"a budget for each life is none", restarts, Rules{Budget: "of each"}, "unbounded"},
		{"a restored root reuses numbers", restored, Rules{Budget: "lowest"}, "order split"},
		{"a small document fits where a large one was dropped", unequal, Rules{Budget: "lowest"}, "order"},
		{"0.1.0's documents all have number 0", unnumbered, Rules{Budget: "lowest"}, "order split undone"},
		{"low numbers take back a treaty", treaty, Rules{Budget: "lowest"}, "order undone"},
		{"rival rotations, first come", rivals, Rules{Budget: "lowest"}, "order split"},
		{"rival rotations, by digest", rivals, Rules{Rivals: "lowest"}, "undone"},
		{"an offline retirement", stolen, Rules{Budget: "lowest"}, "undone"},
	} {
		if got := c.rules.Try(c.history); got != c.flaws {
			t.Errorf("%s: got %q, want %q", c.name, got, c.flaws)
		}
		if got := mended.Try(c.history); got != "" {
			t.Errorf("%s, under the mended rules: %s", c.name, got)
		}
	}
	if !PauseIgnored(false) || PauseIgnored(true) {
		t.Error("want a pause to be lost without a nonce, and only then")
	}
}
