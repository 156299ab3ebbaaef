package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/tool/crosswalk"
)

// linkIDs has every network load one crosswalk before the cut, unless that is left until then.
func (d *drill) linkIDs(ctx context.Context) error {
	if d.Linked == 0 || d.Pairing == "cut" {
		return nil
	}
	right := d.crosswalk()
	steps := []statement{{"same", right}}
	if d.Pairing == "undone" {
		wrong := shifted(right, len(d.Networks))
		steps = []statement{{"same", wrong}, {"undo", wrong}, steps[0]}
	}
	for _, s := range steps {
		if err := d.state(ctx, s); err != nil {
			return err
		}
		if err := d.settle(ctx); err != nil {
			return err
		}
	}
	return nil
}

// linkIDsApart has every network load the crosswalk just after the first cut, so that only the merge agrees its pairs.
func (d *drill) linkIDsApart(ctx context.Context) error {
	if d.Linked == 0 || d.Pairing != "cut" || len(d.report.Earlier) > 0 {
		return nil
	}
	return d.state(ctx, statement{"same", d.crosswalk()})
}

// crosswalk pairs each network's id of a thing with every other's, since ids that are paired only through a third would not be joined.
func (d *drill) crosswalk() (rows []crosswalk.Row) {
	things := d.workload(0)
	for i := range things.Things {
		for name, network := things.ThingName(i), 1; things.IsLinked(name) && network < len(d.Networks); network++ {
			for other := range network {
				rows = append(rows, crosswalk.Row{Pair: []string{things.IDIn(other, name), things.IDIn(network, name)}})
			}
		}
	}
	return rows
}

// shifted returns the first two networks' part of a crosswalk, with the second column of each kind moved up by one row.
func shifted(right []crosswalk.Row, networks int) (wrong []crosswalk.Row) {
	above := map[string]string{}
	for i := 0; i < len(right); i += networks * (networks - 1) / 2 {
		pair := right[i].Pair
		if id, has := above[record.KindOf(pair[0])]; has {
			wrong = append(wrong, crosswalk.Row{Pair: []string{id, pair[1]}})
		}
		above[record.KindOf(pair[0])] = pair[0]
	}
	return wrong
}

// A statement is one word on many pairs.
type statement struct {
	word string
	rows []crosswalk.Row
}

// state has every network make a statement.
func (d *drill) state(ctx context.Context, s statement) error {
	start := time.Now()
	var mu sync.Mutex
	if err := each(d.world.Networks, func(_ int, n fleet.Network) error {
		told, err := loadCrosswalk(ctx, n, s, fmt.Sprint("registrar-", s.word, len(s.rows)))
		mu.Lock()
		defer mu.Unlock()
		d.told.Merge(told)
		return err
	}); err != nil {
		return fmt.Errorf("link ids: %w", err)
	}
	d.say("each network has said %q of %s pairs of ids, in %.1f s", s.word, count(int64(len(s.rows))), time.Since(start).Seconds())
	return nil
}

func loadCrosswalk(ctx context.Context, n fleet.Network, s statement, registrar string) (check.Tally, error) {
	const highestGrade = 4
	told := check.Tally{}
	operator, err := client.New(n.Access)
	if err != nil {
		return told, err
	}
	defer operator.Close()
	officers, err := fleet.Enrol(ctx, operator, n.Name, []client.Enrolment{fleet.Enrolment(n.Name, registrar, highestGrade)})
	if err != nil {
		return told, err
	}
	officer := &officers[0]
	defer officer.Close()
	var refused error
	err = crosswalk.Send(ctx, officer.Client, crosswalk.Saying{Word: s.word}, s.rows, func(row crosswalk.Row, result client.PairResult) {
		if result.Error != "" {
			refused = errors.New(result.Error)
		}
		for end, id := range row.Pair {
			r := sameas.Record(id, row.Pair[1-end], s.word, 1)
			told.Add(&check.Observation{
				Network: n.Name, Authority: officer.Authority, Level: officer.Level, Source: officer.Name, Boot: sameas.Boot,
				Thing: r.Thing, Attribute: r.Attribute, Value: r.Value,
			})
		}
	})
	return told, errors.Join(err, refused)
}
