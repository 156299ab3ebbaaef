package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/tool/crosswalk"
)

// linkIDs has every network load one crosswalk, and waits until all have each other's.
func (d *drill) linkIDs(ctx context.Context) error {
	var rows []crosswalk.Row
	things := d.workload(0)
	for i := 0; i < things.Things && d.Linked > 0; i++ {
		for name, network := things.ThingName(i), 1; things.IsLinked(name) && network < len(d.Networks); network++ {
			for other := range network { // ids that are paired only through a third would not be joined
				rows = append(rows, crosswalk.Row{Pair: []string{things.IDIn(other, name), things.IDIn(network, name)}})
			}
		}
	}
	if rows == nil {
		return nil
	}
	start := time.Now()
	var mu sync.Mutex
	if err := each(d.world.Networks, func(_ int, n fleet.Network) error {
		told, err := loadCrosswalk(ctx, n, rows)
		mu.Lock()
		defer mu.Unlock()
		d.told.Merge(told)
		return err
	}); err != nil {
		return fmt.Errorf("link ids: %w", err)
	}
	d.say("each network has linked %s pairs of ids, in %.1f s", count(int64(len(rows))), time.Since(start).Seconds())
	return within(ctx, func(ctx context.Context) error {
		_, err := d.lab.Agreement(ctx, d.lab.Select("", lab.Store))
		return err
	})
}

func loadCrosswalk(ctx context.Context, n fleet.Network, rows []crosswalk.Row) (check.Tally, error) {
	const highestGrade = 4
	told := check.Tally{}
	operator, err := client.New(n.Access)
	if err != nil {
		return told, err
	}
	defer operator.Close()
	officers, err := fleet.Enrol(ctx, operator, n.Name, []client.Enrolment{fleet.Enrolment(n.Name, "registrar", highestGrade)})
	if err != nil {
		return told, err
	}
	officer := &officers[0]
	defer officer.Close()
	var refused error
	err = crosswalk.Send(ctx, officer.Client, crosswalk.Saying{Word: "same"}, rows, func(row crosswalk.Row, result client.PairResult) {
		if result.Error != "" {
			refused = errors.New(result.Error)
		}
		for end, id := range row.Pair {
			r := sameas.Record(id, row.Pair[1-end], "same", 1)
			told.Add(&check.Observation{
				Network: n.Name, Authority: officer.Authority, Level: officer.Level, Source: officer.Name, Boot: sameas.Boot,
				Thing: r.Thing, Attribute: r.Attribute, Value: r.Value,
			})
		}
	})
	return told, errors.Join(err, refused)
}
