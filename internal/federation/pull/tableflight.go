package pull

import (
	"context"
	"errors"
	"fmt"
	"io"

	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/tables"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
)

// flyTable fetches a job of parts of a table, and queues again those that do not come.
func (im *importer) flyTable(ctx context.Context, f *schedule.Flight) {
	const fruitless = 3
	o := f.Job[0].Tag.(*order)
	im.mu.Lock()
	o.begun = true
	im.mu.Unlock()
	im.wake.Raise()
	parts, err := im.fetchParts(ctx, f, o.name)
	recalled := ctx.Err() != nil
	im.land(f, err, recalled)
	im.mu.Lock()
	defer im.wake.Raise()
	defer im.mu.Unlock()
	im.flights[f]()
	delete(im.flights, f)
	for i, w := range f.Job {
		if o.missing == 0 || o.err != nil || o.packed == nil {
			return
		}
		if len(parts) == 0 && !recalled {
			w.Mishaps++
		}
		switch {
		case i < len(parts):
			copy(tables.Part(o.packed, int(w.Span.Range.From)), parts[i])
			o.missing--
		case w.Mishaps <= fruitless && !errors.Is(err, rpc.ErrRefused):
			im.scheduler.Put(w)
		default:
			o.err = fmt.Errorf("fetch the table from %s: %w", w.From, err)
		}
		if o.missing == 0 || o.err != nil {
			close(o.ended)
		}
	}
}

func (im *importer) fetchParts(ctx context.Context, f *schedule.Flight, name tables.Name) (parts [][]byte, _ error) {
	ctx, watchdog := host.NewWatchdog(ctx, fetch.Stall)
	defer watchdog.Stop()
	watchdog.Count = f.Received
	req := fetch.Request{Table: &name}
	for _, w := range f.Job {
		req.TableParts = append(req.TableParts, int(w.Span.Range.From))
	}
	stream, err := fetch.CallSummary.Open(ctx, im.puller.Routes.Endpoint(f.Link, im.partner, f.Job[0].From), req)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	in := watchdog.Watch(stream)
	for _, i := range req.TableParts {
		part := make([]byte, min(tables.PartSize, name.Size-i*tables.PartSize))
		if _, err := io.ReadFull(in, part); err != nil {
			return parts, err
		}
		parts = append(parts, part)
	}
	_, _ = io.CopyN(io.Discard, in, 1) // so that the connection is used again
	return parts, nil
}
