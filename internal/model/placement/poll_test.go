package placement

import (
	"testing"

	"example.org/entente/internal/model/record"
)

// Each letter is the zone of a store. Every set of the stores is tried.
func TestQuorumsMeetAndOutlastAMinority(t *testing.T) {
	for _, zones := range []string{"a", "ab", "abc", "abcc", "abbcc", "abccc", "aabbcc", "abbccc", "abcccc", "abbbccc", "aabbccc", "abcde", "abcdef"} {
		for _, copies := range []int{3, 5} {
			nodes := stores(len(zones), 0)
			for i := range nodes {
				nodes[i].Zone = zones[i : i+1]
			}
			m, all := plan(t, nil, Map{Stores: nodes, Copies: copies}), 1<<len(nodes)-1
			quorum := make([]bool, all+1)
			for set := range quorum {
				var down []string
				poll := m.Poll()
				for i, node := range nodes {
					if set>>i&1 == 0 {
						down = append(down, node.Name)
					} else {
						poll.Count(node.Name)
						quorum[set] = poll.Count(node.Name) // which must not count twice
					}
				}
				if stuck := m.WithoutMajority(down); !quorum[set] && (stuck == 0 || 2*len(down) < len(nodes) && stuck < record.Partitions) {
					t.Errorf("%s, %d copies: no quorum without %v, though only %d partitions lack a majority", zones, copies, down, stuck)
				}
			}
			for a := range quorum {
				for b := range a {
					if quorum[a] && quorum[b] && a&b == 0 {
						t.Errorf("%s, %d copies: quorums %b and %b share no store", zones, copies, a, b)
					}
				}
			}
		}
	}
}
