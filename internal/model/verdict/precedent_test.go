package verdict_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestFollowingAPrecedentChangesNoVerdict(t *testing.T) {
	t.Parallel()
	var precedent *verdict.Precedent // at first that of another fact and policy
	followed := 0
	eachWorld(t, func(w *world, records []record.Record) error {
		for range 4 {
			want, stop := w.decide(records), w.judge().Follow(precedent)
			got, next := w.decide(records), stop()
			if !reflect.DeepEqual(got, want) {
				return fmt.Errorf("a precedent gives %+v for\n%s", got, w.describe(records))
			}
			if next != nil && next == precedent && slices.ContainsFunc(got.Inputs, func(in verdict.Input) bool { return in.Role == verdict.RoleRetelling }) {
				followed++
			}
			at := w.IntN(len(records))
			precedent, records = next, slices.Replace(records, at, at+w.IntN(2), w.record(records))
		}
		return nil
	})
	if followed == 0 {
		t.Error("no precedent was followed")
	}
}
