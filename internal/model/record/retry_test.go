package record

import (
	"maps"
	"testing"
)

func TestARetryIsKnownByEitherOfItsIDs(t *testing.T) {
	t.Parallel()
	records := []Record{sample(), sample(), sample(), sample()}
	for i := range records {
		records[i].Seq, records[i].ObservedAt = uint64(i+1), 5
		if i >= 2 {
			records[i].Backdate(true)
		}
	}
	held := map[ID]Stamp{records[0].ID(): {Latest: 1}, records[2].AsTold().ID(): {Latest: 2}}
	got, err := Retries(records, func(sought []Record) (map[ID]Stamp, error) {
		found := map[ID]Stamp{}
		for _, r := range sought {
			if stamp, is := held[r.ID()]; is {
				found[r.ID()] = stamp
			}
		}
		return found, nil
	})
	want := map[ID]FirstCopy{records[0].ID(): {Stamp{Latest: 1}, 0}, records[2].ID(): {Stamp{Latest: 2}, AsTold}}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
