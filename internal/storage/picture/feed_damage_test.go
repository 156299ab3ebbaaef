package picture

import (
	"fmt"
	"testing"

	"example.org/entente/internal/model/frontier"
)

func TestAFollowerWhoMeetsDamageIsLeftWhereItWas(t *testing.T) {
	policy := policyWith(t, "1", inStep())
	r, k := newReplica(1, policy), piece{span: frontier.Span{Log: frontier.Log{Origin: networks[0]}, Range: frontier.Range{To: 2000}}}
	for i := range k.span.Len() {
		open := report(tellerOf(0, 1, 3), uint64(i), 0, "open")
		open.Thing = fmt.Sprint("bridge/", i)
		k.records = append(k.records, open)
	}
	r.hold(k)
	r.start(policy)
	r.read().Read(func(v View) {
		after := Mark{Life: v.Now().Life, Count: 1}
		for range 400 {
			r.disk.FlipBit()
		}
		if _, next, more := v.ChangesOf(Interest{Ended: true}, after, 10); next != after || !more || !v.Resends(next) {
			t.Errorf("it is at %+v, with more: %t, after the troubles %v", next, more, r.spoiled)
		}
	})
}
