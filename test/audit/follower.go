package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"
)

// A follower keeps a copy of a network's facts from the change feed, and takes
// its cursor from store to store.
type follower struct {
	run    *run
	api    *api
	rng    *rand.Rand
	cursor string
	kept   map[string]string
}

// A page is part of the feed or of the list of facts.
type page struct {
	Facts        []json.RawMessage
	Cursor, Next string
	More         bool
}

// fetch reads a page, and keeps those of its facts that are this run's.
func (f *follower) fetch(ctx context.Context, store, path, cursor string, into map[string]string) (page, error) {
	query := url.Values{"limit": {"2000"}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	var p page
	got, err := f.api.call(ctx, readLimit, store+path+"?"+query.Encode(), f.api.Operator, "")
	if err != nil {
		return p, err
	}
	if err := got.decode(&p); err != nil {
		return p, err
	}
	for _, raw := range p.Facts {
		var name Fact
		if err := json.Unmarshal(raw, &name); err != nil {
			return p, err
		}
		if strings.Contains(name.Thing, f.run.record.Tag) {
			into[text(name)] = string(raw)
		}
	}
	return p, nil
}

// catchUp follows the feed at one store until it says that there is no more.
func (f *follower) catchUp(ctx context.Context, store string) error {
	for {
		p, err := f.fetch(ctx, store, "/v1/changes", f.cursor, f.kept)
		if err != nil {
			return err
		}
		if f.cursor = p.Cursor; !p.More {
			return nil
		}
	}
}

func (f *follower) work(ctx context.Context) {
	for sleep(ctx, time.Second) {
		_ = f.catchUp(ctx, pick(f.rng, f.api.URLs)) // the next turn carries on from the cursor
	}
}

// finish catches up once more, and lists the facts afresh.
func (f *follower) finish(ctx context.Context, store string) (Copy, error) {
	c := Copy{Network: f.api.name, Kept: f.kept, Fresh: map[string]string{}}
	if err := f.catchUp(ctx, store); err != nil {
		return c, err
	}
	for cursor := ""; ; {
		p, err := f.fetch(ctx, store, "/v1/facts", cursor, c.Fresh)
		if cursor = p.Next; err != nil || cursor == "" {
			return c, err
		}
	}
}
