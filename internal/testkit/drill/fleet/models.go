package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/testkit/drill/check"
)

// models has the model for each policy version under which a network has answered.
// A network may cross with another, or state lost time, while it is being checked, and its order of eras then changes.
type models struct {
	base      check.Model
	byVersion sync.Map // policy version -> check.Model
}

// A factReader is the part of a client that models needs.
type factReader interface {
	Fact(ctx context.Context, thing, attribute string, options ...client.ReadOption) (*answer.Fact, error)
	Crossings(ctx context.Context) (*timeline.Evidence, error)
}

// ask returns a verdict for whose policy version under has a model. It learns a version's order from a read that lies between two equal ones.
func (m *models) ask(ctx context.Context, reader factReader, thing, attribute string) (*answer.Fact, error) {
	const mostTries = 5
	var before *timeline.Order
	for range mostTries {
		fact, err := reader.Fact(ctx, thing, attribute)
		if err != nil {
			return nil, fmt.Errorf("read %s %s: %w", thing, attribute, err)
		}
		if _, known := m.byVersion.Load(fact.PolicyVersion); known {
			return fact, nil
		}
		evidence, err := reader.Crossings(ctx)
		if err != nil {
			return nil, fmt.Errorf("read crossings: %w", err)
		}
		after := timeline.NewOrder(*evidence)
		if before != nil && before.Digest() == after.Digest() {
			model := m.base
			model.Order = Order{after}
			model.ManyEras = model.ManyEras || slices.ContainsFunc(evidence.Crossings, func(c timeline.Crossing) bool { return c.A.Network == c.B.Network })
			m.byVersion.LoadOrStore(fact.PolicyVersion, model)
			return fact, nil
		}
		before = after
	}
	return nil, fmt.Errorf("read %s %s: the order of eras keeps changing, though all is quiet", thing, attribute)
}

func (m *models) under(policyVersion string) check.Model {
	model, _ := m.byVersion.Load(policyVersion) // ask has put it there
	return model.(check.Model)
}
