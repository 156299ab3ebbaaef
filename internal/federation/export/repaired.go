package export

import (
	"context"

	"example.org/entente/internal/model/record"
)

func (x *Server) serveRepaired(_ context.Context, parts []record.Partition) (map[record.Partition][]string, error) {
	m, asked, added := x.Peers.Layout().Now, record.SetOf(parts), map[record.Partition][]string{}
	for _, p := range record.PartitionsWhere(func(p record.Partition) bool { return asked[p] }) {
		for _, name := range m.Replicas(p) {
			if !m.Root().Holds(name, p) {
				added[p] = append(added[p], name)
			}
		}
	}
	return added, nil
}
