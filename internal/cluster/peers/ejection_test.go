package peers

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/model/placement"
)

func TestAStoreIsPassedOverOnlyByAQuarterOfItsSenders(t *testing.T) {
	var m placement.Map
	for i := range 144 {
		m.Stores = append(m.Stores, placement.Node{Name: fmt.Sprint(i)})
	}
	for _, c := range []struct {
		senders, telling int
		want             bool
	}{{0, 2, false}, {12, 3, true}, {100, 3, false}, {100, 25, true}} {
		table := &Table{Config: Config{Layout: func() Layout { return Layout{Now: &m} }}}
		for _, node := range m.Stores[:c.senders] {
			table.Get(node.Name).speed.writes.add(time.Minute)
		}
		for _, node := range m.Stores[:c.telling] {
			table.Get(node.Name).speed.told = time.Now().Add(time.Minute)
		}
		if table.PassedOver() != c.want {
			t.Errorf("%+v", c)
		}
	}
}
