package main

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"example.org/entente/client"
	field "example.org/entente/internal/testkit/drill/fleet"
)

// rush has 8,000 devices empty their outboxes, so many at a time, while their network imports
// a backlog over a link of 15 Mbit/s. The cost of that import is in the figure.
func (b *bench) rush(abreast int) {
	const devices, each, backlog = 8000, 300, 6_000_000
	ctx, far := context.Background(), b.Order[1]
	b.fault("cut")
	operator := must(client.New(b.Networks[far].Access()))
	var filling sync.WaitGroup
	for i := range 20 {
		source := must(field.Enrol(ctx, operator, far, []client.Enrolment{field.Enrolment(far, fmt.Sprint("filler", i), 1)}))[0]
		filling.Go(func() {
			for range backlog / 20 / 5000 {
				must(0, field.Persist(ctx, func() error { _, err := source.Report(ctx, batch(5000, "")); return err }))
			}
		})
	}
	filling.Wait()
	var fleet []*client.Device
	for _, token := range must(must(client.New(b.network.Access())).EnrolAll(ctx, enrolments(b.Order[0], "device", devices))) {
		access := b.network.Access()
		access.Token = token
		d := must(client.NewDevice(must(client.New(access)), client.DeviceConfig{}))
		must(0, d.Observe(batch(each, "").Observations...))
		fleet = append(fleet, d)
	}
	time.Sleep(15 * time.Second) // for packing

	before, start := b.cpu(), time.Now()
	b.fault("heal")
	time.Sleep(2 * time.Second)
	var saved atomic.Int64
	var flushing sync.WaitGroup
	turns := make(chan struct{}, abreast)
	for _, d := range fleet {
		flushing.Go(func() {
			turns <- struct{}{}
			defer func() { <-turns }()
			must(0, field.Persist(ctx, func() error {
				return d.Flush(ctx, func(_ *client.Entry, r client.Result) {
					if r.Saved() {
						saved.Add(1)
					}
				})
			}))
		})
	}
	flushing.Wait()
	drained := time.Since(start)
	for home := must(client.New(b.network.Access())); must(home.Status(ctx)).Observations[far] < backlog; {
		time.Sleep(3 * time.Second)
	}
	fmt.Printf("%d at a time: %d of %d saved in %.0f s, merged after %.0f s; %.1f µs a report\n", abreast, saved.Load(), devices*each,
		drained.Seconds(), time.Since(start).Seconds(), float64((b.cpu()-before).Microseconds())/float64(saved.Load()))
}

func (b *bench) fault(action string) {
	must(0, exec.Command(*program, "fault", "--dir", b.dir, action).Run())
}
