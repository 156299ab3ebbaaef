package fieldagent

import (
	"fmt"
	"testing"

	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// Nothing tells this from a bridge's replay, and the withdrawal would not contest a limit that is too high.
func TestARetainedLimitThatReturnsAfterAWithdrawalIsADoubt(t *testing.T) {
	sign := func(says string, id uint16, retain bool) paho.Publish {
		return paho.Publish{Topic: "a", QoS: 1, PacketID: id, Retain: retain, Payload: []byte(`{"thing":"bridge/1","attribute":"load_limit_t",` + says + `}`)}
	}
	f := newFeed(t)
	f.live(sign(`"value":3,"confidence":90`, 1, true), sign(`"withdrawn":true`, 2, false), sign(`"value":3,"confidence":90`, 3, true))
	f.elapsed += restateAfter
	f.live(sign(`"value":3,"confidence":90`, 4, true), sign(`"value":5`, 5, false))
	must(t, f.Send(t.Context()))
	boot := f.store.all()[0].Boot
	f.expect(func(s saved) string { return fmt.Sprint(s.Doubt, s.Boot == boot) }, "false true", "false true", "true true", "true true", "false true")
}

func TestADoubtEndsNoWordOfAnotherBoot(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	d := enrolDevice(t, l, "crew")
	d.say("bridge/1", "closed").send()
	d.boot = "second"
	mustAccept(t, d.open(), Message{Observation: client.Observation{Thing: "bridge/1", Attribute: "status", Value: client.Text("open"), Doubt: true}})
	d.send()
	fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
	if must(t, err); !fact.Hazard || fact.Rank == 0 {
		t.Errorf("the bridge is %s", fact.Sentence)
	}
}
