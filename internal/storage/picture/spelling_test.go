package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/frontier"
)

func TestOddNamesAreFoundByTheReadThatMeetsDamage(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	r, k := newReplica(1, policy), piece{span: frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{To: 2000}}}
	for i := range k.span.Len() {
		odd := report(tellerOf(0, 1, 3), uint64(i), 0, "open")
		odd.Thing = fmt.Sprint("bridge/A", i)
		k.records = append(k.records, odd)
	}
	r.hold(k)
	r.start(policy)
	p := r.read()
	p.Pull()
	for range 200 {
		r.disk.FlipBit()
	}
	if keys, _ := p.OddNames(Bookmark{}, nil); len(keys) != len(k.records) || p.Err() != nil || len(r.spoiled) == 0 {
		t.Errorf("found %d of %d names (%v), after the troubles %v", len(keys), len(k.records), p.Err(), r.spoiled)
	}
}
