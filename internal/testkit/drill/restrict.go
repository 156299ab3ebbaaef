package drill

import (
	"context"
	"fmt"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
)

// restrict has every network restrict a kind to the others, and waits until all have each other's rules.
func (d *drill) restrict(ctx context.Context) error {
	if d.Restrict == "" {
		return nil
	}
	documents, err := d.lab.Restrict(d.Restrict)
	if err == nil {
		err = d.publish(ctx, documents)
	}
	if err != nil {
		return fmt.Errorf("restrict %s: %w", d.Restrict, err)
	}
	d.say("each network shares the kind %s only with the others", d.Restrict)
	return within(ctx, func(ctx context.Context) error {
		_, err := d.lab.Agreement(ctx, d.lab.Select("", lab.Store))
		return err
	})
}

// publish gives each network its documents.
func (d *drill) publish(ctx context.Context, documents map[string][][]byte) error {
	return each(d.world.Networks, func(_ int, n fleet.Network) error {
		operator, err := client.New(n.Access)
		if err != nil {
			return err
		}
		defer operator.Close()
		return operator.Publish(ctx, documents[n.Name]...)
	})
}
