package admin

import (
	"context"
	"slices"

	"example.org/entente/client"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
)

// An Outage is what is out of action in a running network.
type Outage struct {
	Down       []string // the nodes that do not answer, and the stores that cannot call their peers
	NoMajority string   // why some partitions have none, if any has not
}

// Outage asks the running network. Call Fetch first.
//
// A store that cannot call out believes that there is no majority. That is its own fault if another finds one for every partition.
func (s *Session) Outage(ctx context.Context) (Outage, error) {
	const witnesses = 3
	alarms, err := s.Alarms(ctx)
	first := outageOf(alarms, false)
	if err != nil || first.NoMajority == "" {
		return first, err
	}
	for i := range min(len(s.urls), witnesses) {
		witness := *s
		if witness.urls = s.urls[i : i+1]; witness.findsEveryMajority(ctx) {
			s.urls = slices.Concat(s.urls[i:], s.urls[:i])
			alarms, err = witness.Alarms(ctx)
			return outageOf(alarms, true), err
		}
	}
	return first, nil
}

func (s *Session) findsEveryMajority(ctx context.Context) bool {
	var health *client.Health
	err := s.call(func(api *client.Client) (err error) {
		health, err = api.Health(ctx)
		return err
	})
	return err == nil && health.Map.Settled && health.Status != apitypes.HealthUnavailable
}

func outageOf(alarms []alarm.Alarm, everyMajority bool) (o Outage) {
	for _, a := range alarms {
		switch noMajority := a.Kind == alarm.NoMajority; {
		case a.Kind == alarm.NodeSilent.Name, noMajority && everyMajority:
			o.Down = append(o.Down, a.Node)
		case noMajority && o.NoMajority == "":
			o.NoMajority = a.Message
		}
	}
	return o
}
