package drill

import (
	"context"
	"fmt"

	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// firstLists has some stores each answer a page of facts and a page of the queue, so that work which is put off until then is timed.
// A list is work for a whole network, so only a few of each network's stores are asked.
func (d *drill) firstLists(ctx context.Context, stores []lab.Node) error {
	const mostOfANetwork = 3
	var asked []lab.Node
	of := map[string]int{}
	for _, n := range stores {
		if of[n.Network]++; of[n.Network] <= mostOfANetwork {
			asked = append(asked, n)
		}
	}
	return each(asked, func(_ int, n lab.Node) error {
		c, err := d.lab.Client(n)
		if err != nil {
			return err
		}
		defer c.Close()
		err = fleet.Persist(ctx, func() (err error) {
			if _, err = c.Facts(ctx); err == nil {
				_, err = c.Queue(ctx)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("list the facts at %s: %w", n.Name, err)
		}
		return nil
	})
}
