package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
)

const (
	withheldKind, givenKind = "vault", "gate"
	thingsInAWave           = 40
)

// withhold has the first network keep a kind from all the others, and checks that none of it reaches them. Some of it is saved before the rule,
// in a cut. This comes last, since the networks' holdings differ from then on.
func (d *drill) withhold(ctx context.Context) error {
	origin := d.world.Networks[0]
	operator, err := client.New(origin.Access)
	if err != nil {
		return err
	}
	defer operator.Close()
	sources, err := fleet.Enrol(ctx, operator, origin.Name, []client.Enrolment{fleet.Enrolment(origin.Name, "keeper", 2)})
	if err != nil {
		return err
	}
	waves, stores := 0, d.lab.Select(origin.Name, lab.Store)
	report := func() error { waves++; return reportWave(ctx, sources[0].Client, waves) }
	check := func() error { return d.checkWithheld(ctx, origin.Name, waves*thingsInAWave) }
	for _, step := range []func() error{
		func() error { return d.lab.OnLinks(ctx, machine.Task{Verb: machine.Cut}, d.lab.Links...) },
		report,
		func() error { return d.lab.Withhold(ctx, origin.Name, withheldKind) },
		report,
		func() error { return d.lab.OnLinks(ctx, machine.Task{Verb: machine.Heal}, d.lab.Links...) },
		func() error { return d.restart(ctx, nil, stores[0]) },
		check, report, check,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// reportWave saves as many closures of each kind.
func reportWave(ctx context.Context, source *client.Client, wave int) error {
	batch := &client.Batch{Header: client.Header{Boot: fmt.Sprint("wave-", wave)}}
	for i := range 2 * thingsInAWave {
		thing := fmt.Sprintf("%s/%d-%d", []string{withheldKind, givenKind}[i%2], wave, i)
		batch.Observations = append(batch.Observations, client.Observation{Seq: uint64(i + 1), Thing: thing, Attribute: "status", Value: client.Text("closed")})
	}
	return fleet.Persist(ctx, func() error {
		receipt, err := source.Report(ctx, batch)
		for i := 0; err == nil && i < len(receipt.Results); i++ {
			if !receipt.Results[i].Saved() {
				err = errors.New(receipt.Results[i].Error)
			}
		}
		return err
	})
}

// checkWithheld waits until each other network shows so many things of the kind that it is given. It must show none of the other.
func (d *drill) checkWithheld(ctx context.Context, origin string, given int) error {
	return each(d.world.Networks[1:], func(_ int, n fleet.Network) error {
		reader, err := client.New(n.Access)
		if err != nil {
			return err
		}
		defer reader.Close()
		return within(ctx, func(ctx context.Context) error {
			for {
				got, err := countKind(ctx, reader, givenKind)
				leaked, why := countKind(ctx, reader, withheldKind)
				switch err = errors.Join(err, why); {
				case leaked > 0:
					return fmt.Errorf("%s has %d things of a kind that %s withholds", n.Name, leaked, origin)
				case err == nil && got == given:
					return nil
				case !host.Sleep(ctx, time.Second):
					return errors.Join(fmt.Errorf("%s has %d of the %d things that %s gives it", n.Name, got, given, origin), err)
				}
			}
		})
	})
}

func countKind(ctx context.Context, reader *client.Client, kind string) (int, error) {
	page, err := reader.Facts(ctx, client.Param("kind", kind), client.Limit(1000))
	if err != nil {
		return 0, err
	}
	return len(page.Facts), nil
}
