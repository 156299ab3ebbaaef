package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// Boot is the one boot of a device that never restarts.
const Boot = storm.TidyBoot

// A Source is an enrolled source, with its own connections.
type Source struct {
	*client.Client
	Network string
	client.Enrolment
	token string
}

var authorities = map[string]string{"norvale": "Norvale Civil Response", "tessaly": "Tessaly Grid Authority"}

// Enrolment returns the standing of a source of one of the storm's grades, under the example treaty.
func Enrolment(network, name string, grade int) client.Enrolment {
	e := client.Enrolment{Name: name, Authority: authorities[network], Level: treaty.ExampleLevel(network, grade)}
	if e.Authority == "" {
		e.Authority = network + " authority"
	}
	return e
}

// Enrol enrols sources as a network's operator.
func Enrol(ctx context.Context, operator *client.Client, network string, all []client.Enrolment) ([]Source, error) {
	var tokens []string
	if err := Persist(ctx, func() (err error) {
		tokens, err = operator.EnrolAll(ctx, all)
		return err
	}); err != nil {
		return nil, fmt.Errorf("enrol sources in %s: %w", network, err)
	}
	sources := make([]Source, len(all))
	for i := range all {
		sources[i] = Source{operator.As(tokens[i]), network, all[i], tokens[i]}
	}
	return sources, nil
}

// Told returns what the source must find in every network, once o is saved.
func (s *Source) Told(boot string, o *client.Observation) check.Observation {
	told := check.Observation{
		Network: s.Network, Authority: s.Authority, Level: s.Level, Source: s.Name, Boot: boot, Seq: o.Seq,
		Thing: o.Thing, Attribute: o.Attribute, Value: o.Value, ObservedAt: o.ObservedAt.UnixMicro(), Confidence: uint8(o.Confidence),
		Extra: record.Extra{Note: o.Note, Location: string(o.Location), Cites: string(o.Cites), Bulletin: o.Bulletin},
	}
	if o.Withdrawn {
		told.Value = record.Value{Kind: record.Withdrawn}
	}
	if o.Repeats != nil {
		repeats, _ := json.Marshal(o.Repeats) // strings and a number always encode
		told.Extra.Repeats = string(repeats)
	}
	if o.Ruling != nil {
		told.Extra.Ruling = record.NewRuling(o.Ruling.Weighed)
	}
	return told
}

// Report returns one of the storm's observations as a device makes it, not yet numbered, timed or twisted.
func Report(w *storm.Workload, o *storm.Observation) (client.Observation, storm.Untidiness) {
	u := w.Untidy(o)
	return client.Observation{
		Thing: w.IDIn(w.Network, w.ThingName(o.Thing)), Attribute: o.Attribute, Value: w.Value(o),
		Confidence: o.Confidence, Note: o.Note, Bulletin: o.Bulletin, Location: []byte(u.Location),
	}, u
}

// patience is how long a call may keep failing before the drill gives up.
const patience = 5 * time.Minute

// Persist tries a call until it works, as a field node would. It gives up on a refusal.
func Persist(ctx context.Context, call func() error) error {
	var since time.Time
	for round := 0; ; round++ {
		err := call()
		if err == nil {
			return nil
		} else if round == 0 {
			since = time.Now()
		}
		if client.Refused(err) || time.Since(since) > patience || !host.Sleep(ctx, client.Backoff(min(round, 4), err)) {
			return err
		}
	}
}
