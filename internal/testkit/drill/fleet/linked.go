package fleet

import (
	"context"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/drill/check"
)

// otherIDs returns, by partition, the linked things of the sample, each with the ids that the other networks have for it.
func (t *truth) otherIDs() (of [record.Partitions]map[string][]string) {
	for p := range of {
		of[p] = map[string][]string{}
	}
	add := func(name string) {
		var ids []string
		for network, things := 1, t.Networks[0].Storm; things.IsLinked(name) && network < len(t.Networks); network++ {
			ids = append(ids, things.IDIn(network, name))
			of[record.PartitionOf(name)][name] = ids
		}
	}
	for name := range t.scored {
		add(name)
	}
	for name := range t.busy {
		add(name)
	}
	return of
}

// borrow gives an audit the reports under some things' other ids. The model knows nothing of links, so it judges as under shared ids.
func borrow(ctx context.Context, reader *client.Client, others map[string][]string, audit *check.Audit) error {
	for name, ids := range others {
		for _, id := range ids {
			if err := reader.Records(ctx, int(record.PartitionOf(id)), func(records []record.Record) error {
				for i := range records {
					if records[i].Thing != id { // a read of one id gives those of all
						continue
					}
					held := heldOf(&records[i])
					held.Thing = name
					audit.Borrow(&held, records[i].ID)
				}
				return nil
			}, client.About(id)); err != nil {
				return err
			}
		}
	}
	return nil
}
