package query

import (
	"context"
	"errors"
	"iter"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

func TestAPanicInAScanFailsOnlyThatRead(t *testing.T) {
	t.Parallel()
	faulty := newSurvey("faulty", func(int, iter.Seq[store.Shard]) (int, error) { panic("a bad index") }, func(int, []int) int { return 0 })
	if _, err := faulty.Run(t.Context(), nil, 0); !errors.Is(err, host.ErrPanicked) {
		t.Errorf("a survey gave %v", err)
	}
	err := ahead(t.Context(), []record.Partition{1, 2}, func(int) error { return nil },
		func(context.Context, record.Partition, func(int) error) error { panic("a bad index") })
	if !errors.Is(err, host.ErrPanicked) {
		t.Errorf("an export gave %v", err)
	}
}
