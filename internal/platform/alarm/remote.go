package alarm

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/rpc"
)

// NodeSilent stands in for the alarms of a node that Gather could not ask.
var NodeSilent = Declare("node_silent", Page)

const (
	callList     rpc.Method[struct{}, []Alarm] = "alarms"
	askingAtMost                               = 2 * time.Second
)

// Register lets the other nodes of the network ask for the list.
func (s *Set) Register(home *http.ServeMux) {
	callList.Handle(home, func(context.Context, struct{}) ([]Alarm, error) { return s.List(), nil })
}

// Gather returns the alarms of some nodes, whose addresses are given by name.
func Gather(ctx context.Context, transport http.RoundTripper, nodes map[string]string) []Alarm {
	ctx, cancel := context.WithTimeout(ctx, askingAtMost)
	defer cancel()
	var (
		all    = []Alarm{}
		mu     sync.Mutex
		asking sync.WaitGroup
	)
	for name, address := range nodes {
		asking.Go(func() {
			list, err := callList.Call(ctx, rpc.At(transport, name, address), struct{}{})
			if now := time.Now().UTC(); err != nil {
				list = []Alarm{{
					Node: name, Kind: NodeSilent.Name, Severity: NodeSilent.Severity, Subject: name, Since: now, At: now,
					Message: fmt.Sprintf("%s does not answer at %s. Check that it runs, and read its log.", name, address),
				}}
			}
			mu.Lock()
			defer mu.Unlock()
			all = append(all, list...)
		})
	}
	asking.Wait()
	slices.SortFunc(all, Compare)
	return all
}
