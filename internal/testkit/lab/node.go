package lab

import (
	"context"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/testkit/lab/machine"
)

// ServeNode runs one node of the lab in dir, as that lab's child. The console of
// a store run in this way can cut and heal the lab's links.
func ServeNode(ctx context.Context, dir, which string, summaries summarysync.Limits) error {
	return machine.Serve(ctx, machine.Dir(dir), which, summaries, func(ctx context.Context, up bool) error {
		verb := machine.Cut
		if up {
			verb = machine.Heal
		}
		return Send(ctx, dir, Action{Verb: string(verb)})
	})
}
