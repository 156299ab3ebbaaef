package fieldagent

import (
	"context"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// Some brokers hang up on an account that publishes without leave, before they have sent it anything.
func TestABrokerThatHangsUpAtEachMarkerIsStillHeard(t *testing.T) {
	broker, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var markers atomic.Int64
	talk := func(conn net.Conn, again bool) {
		defer conn.Close()
		send := func(p packets.Packet) { _, _ = p.WriteTo(conn) } // the next read fails too
		for in, err := packets.ReadPacket(conn); err == nil; in, err = packets.ReadPacket(conn) {
			switch p := in.Content.(type) {
			case *packets.Connect:
				send(&packets.Connack{SessionPresent: again, Properties: &packets.Properties{}})
			case *packets.Subscribe:
				send(&packets.Suback{PacketID: p.PacketID, Reasons: []byte{1, 1}, Properties: &packets.Properties{}})
				if again {
					send(&packets.Publish{PacketID: 1, QoS: 1, Topic: "reports/gauge", Payload: []byte(reading("gauge", 3)), Properties: &packets.Properties{}})
				}
			case *packets.Publish:
				markers.Add(1)
				send(&packets.Puback{PacketID: p.PacketID, ReasonCode: packets.PubackNotAuthorized, Properties: &packets.Properties{}})
				send(&packets.Disconnect{ReasonCode: packets.DisconnectNotAuthorized, Properties: &packets.Properties{}})
				return
			}
		}
	}
	store := newStore(t)
	a := mustOpen(t, store.enrol(t))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			if conn, err := broker.Accept(); err == nil {
				talk(conn, n > 0)
			}
		}
	})
	running.Go(func() { a.Run(ctx) })
	running.Go(func() {
		if err := a.Listen(ctx, Broker{URL: &url.URL{Scheme: "mqtt", Host: broker.Addr().String()}, Topics: []Topic{{Filter: "reports/#"}}}); err != nil {
			t.Error(err)
		}
	})
	eventually(t, "the reading", func() bool { return len(store.all()) == 1 })
	stop()
	broker.Close()
	running.Wait()
	if n := markers.Load(); n != 1 {
		t.Errorf("the agent sent %d markers, though the first was refused", n)
	}
}
