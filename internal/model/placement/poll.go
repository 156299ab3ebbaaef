package placement

import "example.org/entente/internal/model/record"

// A Poll counts stores toward a quorum of a map. That is stores which hold a majority of every partition, however few
// they are, or else most of the stores, if they hold a majority of any. Half count as most if the map's first store is
// among them. Any two quorums share a store: both are most of the stores, or both hold a majority of one partition.
type Poll struct {
	m          *Map
	uncounted  map[string][]record.Partition // what each such store holds
	replicas   [record.Partitions]int        // counted so far
	majorities int
	unheard    int // replicas of the stores that have been neither counted nor doubted
}

// Poll returns one in which no store has been counted.
func (m *Map) Poll() *Poll {
	p := &Poll{m: m, uncounted: make(map[string][]record.Partition, len(m.Stores))}
	for _, store := range m.Stores {
		p.uncounted[store.Name] = nil
	}
	for part, stores := range m.Partitions {
		p.unheard += len(stores)
		for _, name := range stores {
			p.uncounted[name] = append(p.uncounted[name], record.Partition(part))
		}
	}
	return p
}

// Count counts a store, once, and reports whether those so far are a quorum.
func (p *Poll) Count(store string) bool {
	for _, part := range p.uncounted[store] {
		if p.replicas[part]++; p.replicas[part] == len(p.m.Replicas(part))/2+1 {
			p.majorities++
		}
	}
	p.unheard -= len(p.uncounted[store])
	delete(p.uncounted, store)
	return p.majorities == record.Partitions || p.majorities > 0 && p.most()
}

// Doubt notes that a store has answered, but may have lost its disk, and so is not to be counted.
func (p *Poll) Doubt(store string) {
	if held, ok := p.uncounted[store]; ok {
		p.unheard, p.uncounted[store] = p.unheard-len(held), nil
	}
}

// Complete reports whether every store that holds a partition has been counted or doubted. Any quorum includes some of those.
func (p *Poll) Complete() bool { return p.unheard == 0 }

func (p *Poll) most() bool {
	_, lacksFirst := p.uncounted[p.m.Stores[0].Name]
	out, all := len(p.uncounted), len(p.m.Stores)
	return 2*out < all || 2*out == all && !lacksFirst
}
