package intake

import (
	"reflect"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

func TestAReportThatARefusalNamesCanBeSentBack(t *testing.T) {
	made := Own{7, time.UnixMicro(1_800_000_000_000_001).UTC()}
	named, is := ReadUnfollowed(Unfollowed(made.Seq, Reading(made.ObservedAt)))
	if untimed, _ := ReadUnfollowed(Unfollowed(7, record.NoReading)); !is || named != made || untimed != (Own{Seq: 7}) {
		t.Fatalf("the refusals name %v and %v", named, untimed)
	}
	sent := Observation{Seq: 8, Thing: "road/1", Attribute: "status", Value: record.TextValue("closed"), Follows: new(uint64(0)), Unanswered: []Own{named}}
	var got Observation
	r, err := ReadCompact((&Batch{Observations: []Observation{sent}}).AppendCompact(nil))
	if err != nil || r.Next(&got) != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("it arrives as %+v, %v", got, err)
	}
}
