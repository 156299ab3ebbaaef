package admin

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/client"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
)

// MeasureWeights returns the weights of a running network's partitions, by how many records each has.
func MeasureWeights(ctx context.Context, api *client.Client) ([]int, error) {
	// Each partition is credited with this many more, so that a new network's first few records decide nothing.
	const credit = 100
	health, err := api.Health(ctx)
	if err != nil {
		return nil, fmt.Errorf("measure the partitions: %w", err)
	}
	records := health.Partitions.Records
	if health.Partitions.Unavailable > 0 || len(records) != record.Partitions {
		return nil, errors.New("measure the partitions: some are unavailable; run 'entente health'")
	}
	for p := range records {
		records[p] += credit
	}
	return placement.Weigh(records), nil
}

// MeasureWeights asks the running network. Call Fetch first.
func (s *Session) MeasureWeights(ctx context.Context) (weights []int, err error) {
	err = s.call(func(api *client.Client) (err error) {
		weights, err = MeasureWeights(ctx, api)
		return err
	})
	return weights, err
}
