package fieldagent

import (
	"testing"

	"github.com/eclipse/paho.golang/paho"
)

func TestAHeartbeatPutsNoOtherFactInDoubt(t *testing.T) {
	f, id := newFeed(t), uint16(0)
	say := func(value string, retain bool, want ...string) {
		t.Helper()
		id += 2
		f.live(status("a", value, id-1, retain))
		f.expect(saying, want...)
		f.live(paho.Publish{Topic: "a", QoS: 1, PacketID: id, Payload: []byte(`{"thing":"road/1","attribute":"battery","value":"low"}`)})
		f.expect(saying, "a low")
	}
	say("open", true, "a open of any age")
	say("closed", true, "a closed")
	say("open", true, "a open")
	say("open", true)
	f.elapsed += restateAfter
	say("open", true, "a open of any age")

	// Nor does it hide an unretained word on the fact itself, or a doubt.
	say("closed", false, "a closed")
	say("restricted", true, "a restricted in doubt")
	f.elapsed += restateAfter
	say("restricted", true, "a restricted in doubt")
	say("closed", true, "a closed of any age")
	say("open", true, "a open", "a withdrawn in doubt", "a withdrawn in doubt")
}

func TestARetainedMessageIsNotInDoubtIfItsDateIsLater(t *testing.T) {
	for _, c := range []struct{ closed, open, want string }{
		{"2027-01-02T03:00:00Z", "2027-01-02T03:01:00Z", "a open of any age"},
		{"2027-01-02T03:00:00Z", "2027-01-02T02:59:00Z", "a open in doubt"},
		{"", "2027-01-02T03:01:00Z", "a open in doubt"},
	} {
		f, closed := newFeed(t), status("a", "closed", 1, false)
		if c.closed != "" {
			closed = withDate(closed, c.closed)
		}
		f.live(closed, withDate(status("a", "open", 2, true), c.open))
		f.expect(saying, "a closed", c.want)
	}
}
