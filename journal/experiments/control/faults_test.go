package control

import "testing"

func TestFaults(t *testing.T) {
	// A partner rotates. Later, whoever stole its old root offers a rival to the last store.
	rivalAfter := func(fault func(n *Network, doc func(Doc) Doc)) func(*Network, func(Doc) Doc) {
		return func(n *Network, doc func(Doc) Doc) {
			n.Offer(0, doc(Doc{Kind: rotation, Name: 51}))
			n.Settle()
			fault(n, doc)
			n.Offer(2, doc(Doc{Kind: rotation, Name: 52}))
			n.away = [3]bool{}
			n.Settle()
		}
	}
	flood := func(burst int) func(*Network, func(Doc) Doc) {
		return func(n *Network, doc func(Doc) Doc) {
			for name := range 39 {
				if n.Offer(name%3, doc(Doc{Name: name, Signer: 2, Size: 1})); (name+1)%burst == 0 {
					n.Settle()
				}
			}
		}
	}
	designs := []Design{{}, {Gather: true, Reread: true}, {Door: true}, {Door: true, Gather: true, Reread: true}}
	for _, c := range []struct {
		name  string
		story func(*Network, func(Doc) Doc)
		flaws [4]string // of each design
	}{
		{"no fault", rivalAfter(func(*Network, func(Doc) Doc) {}), [4]string{}},
		{"a wiped disk", rivalAfter(func(n *Network, _ func(Doc) Doc) { n.stores[2], n.old[2] = nil, true }), [4]string{"undone", "", "undone", ""}},
		{"a rolled-back disk", rivalAfter(func(n *Network, _ func(Doc) Doc) { n.stores[2] = nil }), [4]string{"undone", "", "undone", ""}},
		{"a rollback while the only other holder is away", rivalAfter(func(n *Network, _ func(Doc) Doc) {
			n.stores[1], n.stores[2], n.away[0] = nil, nil, true
		}), [4]string{"undone", "undone", "undone", "undone"}},
		{"an offline root retires the key that vouched", rivalAfter(func(n *Network, doc func(Doc) Doc) {
			n.Offer(1, doc(Doc{Kind: retirement}))
			n.Settle()
		}), [4]string{}},
		{"a restart with the retirement in the node's folder", func(n *Network, doc func(Doc) Doc) {
			n.Offer(0, doc(Doc{Name: 1, Signer: 1}))
			n.Settle()
			retired := doc(Doc{Kind: retirement})
			for s := range n.stores {
				if !n.Reread {
					n.stores[s] = nil // the file is read together with the folder, so the revocation is never held
				}
				n.Offer(s, retired)
			}
			n.Settle()
		}, [4]string{"undone", "", "undone", ""}},
		{"a treaty raises the budget of an overdrawn partner", func(n *Network, doc func(Doc) Doc) {
			flood(1)(n, doc)
			n.raised, n.agreed = true, 1<<budget-1 // those that were in force before the overdraft
			n.Settle()
		}, [4]string{"undone", "undone", "", ""}},
		{"a flood, with gossip between bursts", flood(3), [4]string{}},
		{"a flood at stores that are cut off from each other", flood(39), [4]string{"", "", "unbounded", "unbounded"}},
		{"rivals go to two networks, which then relay them", func(n *Network, doc func(Doc) Doc) {
			other := &Network{Design: n.Design, random: n.random, flaws: n.flaws}
			x, y := doc(Doc{Kind: rotation, Name: 51}), doc(Doc{Kind: rotation, Name: 52})
			for _, pair := range [][2]Doc{{x, y}, {y, x}} {
				n.Offer(0, pair[0])
				other.Offer(0, pair[1])
				n.Settle()
				other.Settle()
			}
			n.flaws["apart"] = n.flaws["apart"] || n.InForce(0) != other.InForce(0)
		}, [4]string{"apart", "apart", "apart", "apart"}},
	} {
		for i, design := range designs {
			if got := design.Play(c.story); got != c.flaws[i] {
				t.Errorf("%s, under %+v: got %q, want %q", c.name, design, got, c.flaws[i])
			}
		}
	}
}
