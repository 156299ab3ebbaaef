package main

import (
	"context"
	"fmt"
	"net/http"
)

// enrolNamesakes has a source of one name report once in each network, and
// returns the first network's.
func (r *run) enrolNamesakes(ctx context.Context) (*device, error) {
	var first *device
	for _, a := range r.apis {
		d := &device{Teller: Teller{a.name, r.record.Tag + "-namesake", "boot 1", a.name, a.Levels[0]}, run: r, api: a, rng: r.random()}
		var err error
		if d.token, err = a.enrol(ctx, r.patience, d.Teller); err != nil {
			return nil, err
		}
		report := &Report{Teller: d.Teller, Content: Content{Seq: 1, Thing: "mast/" + r.record.Tag, Attribute: "status", Value: "up"}, Made: r.clock.now()}
		r.locked(func() { r.record.Reports = append(r.record.Reports, report) })
		d.save(ctx, batch{boot: d.Boot, reports: []*Report{report}}, 0)
		if first == nil {
			first = d
		}
	}
	return first, nil
}

// revoke revokes a source halfway through the load, which changes every network's policy.
func (r *run) revoke(ctx context.Context, d *device) {
	sleep(ctx, r.length/2)
	if err := d.api.administer(ctx, 3*r.patience, "/v1/revocations", map[string]string{"name": d.Source}, nil); err != nil {
		r.trouble(fmt.Sprintf("revoke %s: %v", d.Source, err))
	}
}

// probe tries a revoked source's token at each store of its network that gave a status.
func (d *device) probe(ctx context.Context, statuses []*Read) (Revocation, error) {
	v := Revocation{Teller: d.Teller, Refuses: map[string]bool{}}
	for _, s := range statuses {
		if s.Network != d.Network {
			continue
		}
		got, err := d.api.call(ctx, readLimit, s.Store+"/v1/me", d.token, "")
		if err != nil {
			return v, err
		}
		v.Refuses[s.Store] = got.code == http.StatusUnauthorized
	}
	return v, nil
}
