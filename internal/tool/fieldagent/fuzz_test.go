package fieldagent

import (
	"bytes"
	"testing"

	"example.org/entente/internal/tool/fileimport/mapping"
)

// FuzzInput takes any bytes as a broker's message, plain and mapped, as a list of devices, and as a damaged outbox.
func FuzzInput(f *testing.F) {
	gauges, err := mapping.Load("../../../examples/mappings/mqtt-gauges.toml")
	if err != nil {
		f.Fatal(err)
	}
	b := &Broker{Topics: []Topic{{Filter: "gauges/#", Mapping: gauges}, {Filter: "#"}}}
	f.Add([]byte(`{"thing":"road/1","attribute":"status","value":"closed","key":"k","location":{"type":"Point","coordinates":[1,2]},"observed_at":"2026-10-02T14:30:00Z"}`))
	f.Add([]byte(`[{"ts":1790000000,"depth":12.5}]`))
	f.Add([]byte("name,authority,level,role\ncrew-1,roads,crew,source\n"))
	f.Add(envelope{commit: 1, key: []byte("key"), value: []byte("value")}.encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, topic := range []string{"gauges/7", "reports"} {
			messages, err := b.read(topic, input)
			if len(messages) == 0 && err == nil {
				t.Fatalf("on %s it is dropped in silence", topic)
			}
			for _, m := range messages {
				if err := m.Observation.Check(); err != nil {
					t.Fatalf("on %s it gives a report that is refused: %v", topic, err)
				}
			}
		}
		_, _ = ReadEnrolments(bytes.NewReader(input))
		_, _ = readEntry(input)
		findEnvelopes(input)
	})
}
