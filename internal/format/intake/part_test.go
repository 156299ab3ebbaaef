package intake

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestPartsAreLightAndHoldEachObservationOnceWithTheHomeOnlyFirst(t *testing.T) {
	t.Parallel()
	const weight, longestNote = 8 << 10, 3000
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		batch := Batch{Header: Header{Boot: "b"}, Observations: []Observation{}}
		var secret, open []int32
		for i := range int32(random.IntN(100)) {
			o := Observation{Seq: uint64(i), Thing: fmt.Sprint("road/", i), Attribute: "status", Value: record.TextValue("closed"), HomeOnly: random.IntN(4) == 0}
			if o.Note = strings.Repeat("x", random.IntN(longestNote)); o.HomeOnly {
				secret = append(secret, i)
			} else {
				open = append(open, i)
			}
			batch.Observations = append(batch.Observations, o)
		}
		text, _ := json.Marshal(batch)
		reader, err := ReadJSON(text)
		if seed%2 == 0 {
			reader, err = ReadCompact(batch.AppendCompact(nil))
		}
		if err != nil {
			t.Fatal(err)
		}
		var order []int32
		err = Divide(reader, weight, func(part *Part) bool {
			sum := 0
			for _, place := range part.Places[:part.Count] {
				var o Observation
				if err := part.Next(&o); err != nil || o.Seq != uint64(place) || o.Note != batch.Observations[place].Note || sum >= weight {
					t.Fatalf("seed %d: after a weight of %d, place %d has report %d and the error %v", seed, sum, place, o.Seq, err)
				}
				sum, order = sum+RowWeight+len(o.Note), append(order, place)
			}
			return true
		})
		if want := slices.Concat(secret, open); err != nil || !slices.Equal(order, want) {
			t.Fatalf("seed %d: the order is %v, want %v; error %v", seed, order, want, err)
		}
	}
}

func TestNoPartOfABatchThatIsCutShortIsSaved(t *testing.T) {
	t.Parallel()
	body := (&Batch{Observations: slices.Repeat([]Observation{{Thing: "road/1", Attribute: "status", Value: record.TextValue("closed")}}, 50)}).AppendCompact(nil)
	reader, err := ReadCompact(body[:len(body)-1])
	if err != nil {
		t.Fatal(err)
	}
	if err := Divide(reader, RowWeight, func(*Part) bool { t.Error("a part was handed over"); return false }); !errors.Is(err, errCompact) {
		t.Errorf("the error is %v", err)
	}
}

func TestWithNoRoomEachObservationIsAPart(t *testing.T) {
	t.Parallel()
	reader, err := ReadCompact((&Batch{Observations: make([]Observation, 3)}).AppendCompact(nil))
	if err != nil {
		t.Fatal(err)
	}
	var counts []int
	if err := Divide(reader, -1, func(part *Part) bool { counts = append(counts, part.Count); return true }); err != nil || !slices.Equal(counts, []int{1, 1, 1}) {
		t.Errorf("the parts have %v observations, and the error is %v", counts, err)
	}
}
