// Package webhook tells other systems of escalated facts.
//
// A message is the difference between the contested queue and what the receiver
// has been told, so however much changes, a hook gets one message an interval.
// Hooks, and what each has been told, are private records of the network, so any
// store can carry on where another stopped.
package webhook

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"entente/client"
	"entente/internal/host"
	"entente/internal/record"
	"entente/internal/rpc"
	"entente/internal/store"
	"entente/internal/trust"
	"entente/internal/wire"
)

// Limits on hooks.
const (
	MaxHooks     = 16
	DefaultEvery = 30 // seconds
	maxEvery     = 24 * 60 * 60
)

const (
	hooksThing = store.PrivatePrefix + "webhooks"
	// The attributes of private things carry the version of their values.
	hookAttribute = "hook 1"
)

// A hook is a client.Webhook as it is stored. One with no URL has been removed.
type hook client.Webhook

// id tells hooks apart. A new secret or interval keeps what the receiver was told.
func (h hook) id() string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(h.Name+"\n"+h.URL))) }

func (h hook) check() error {
	if err := trust.CheckName(h.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	u, err := url.Parse(h.URL)
	if err != nil || len(h.URL) > 2048 || u.Hostname() == "" ||
		u.Scheme != "https" && (u.Scheme != "http" || !host.IsLoopback(u.Hostname())) {
		return errors.New("url: want https://HOST/PATH, or http to a loopback address, in at most 2,048 bytes")
	}
	encoded, prefixed := strings.CutPrefix(h.Secret, client.SecretPrefix)
	if key, err := base64.StdEncoding.DecodeString(encoded); !prefixed || err != nil || len(key) < 24 || len(key) > 64 {
		return fmt.Errorf("secret: want %s and then 24 to 64 random bytes in base64", client.SecretPrefix)
	}
	if h.EverySeconds < 1 || h.EverySeconds > maxEvery {
		return fmt.Errorf("every_seconds: must be from 1 to %d", maxEvery)
	}
	return nil
}

// A catalogue is the hooks in force, by name.
type catalogue struct {
	Hooks map[string]hook
	Next  uint64 // the number of the next change
}

func (c catalogue) sorted() []hook {
	return slices.SortedFunc(maps.Values(c.Hooks), func(a, b hook) int { return strings.Compare(a.Name, b.Name) })
}

// hooksQuery replays the changes, which History gives in order of number.
var hooksQuery = store.Query[struct{}, catalogue]{
	Name: "webhook/hooks",
	Run: func(_ context.Context, shards []store.Shard, _ struct{}) (catalogue, error) {
		changes, err := shards[0].History(hooksThing)
		c := catalogue{Hooks: map[string]hook{}}
		for _, r := range changes {
			var h hook
			if r.Attribute != hookAttribute || wire.Unmarshal([]byte(r.Value.Text), &h) != nil {
				return c, fmt.Errorf("a webhook is stored as %.20q, and this program reads %q", r.Attribute, hookAttribute)
			}
			if c.Hooks[h.Name], c.Next = h, r.Seq+1; h.URL == "" {
				delete(c.Hooks, h.Name)
			}
		}
		return c, err
	},
}

// askAbout runs a query where a private thing is.
func askAbout[Req, Resp any](ctx context.Context, s *store.Store, q store.Query[Req, Resp], thing string, req Req) (resp Resp, err error) {
	parts, _, err := q.Ask(ctx, s, []record.Partition{record.PartitionOf(thing)}, false, req)
	if err != nil {
		return resp, err
	}
	return parts[0], nil
}

func (s *Service) hooks(ctx context.Context) (catalogue, error) {
	return askAbout(ctx, s.store, hooksQuery, hooksThing, struct{}{})
}

// save stores values of a private thing's attribute, all under one number.
func (s *Service) save(ctx context.Context, thing, attribute string, number uint64, values ...[]byte) error {
	records := make([]record.Record, len(values))
	for i, v := range values {
		records[i] = record.Record{
			Thing: thing, Attribute: attribute, Seq: number, Value: record.TextValue(string(v)),
			Teller: record.Intern(s.store.Identity.Network, "webhook", "1", "", ""), ObservedAt: record.NoReading, HomeOnly: true,
		}
	}
	return cmp.Or(s.store.Save(ctx, records)...)
}

// Set adds a hook, in place of any with its name.
func (s *Service) Set(ctx context.Context, w client.Webhook) error {
	h := hook(w)
	h.EverySeconds = cmp.Or(h.EverySeconds, DefaultEvery)
	if err := h.check(); err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrRefused, err)
	}
	return s.change(ctx, h)
}

// Remove ends the hook with this name, if there is one.
func (s *Service) Remove(ctx context.Context, name string) error {
	return s.change(ctx, hook{Name: name})
}

func (s *Service) change(ctx context.Context, h hook) error {
	c, err := s.hooks(ctx)
	if err != nil {
		return err
	}
	if _, held := c.Hooks[h.Name]; !held && h.URL == "" {
		return nil
	} else if !held && len(c.Hooks) >= MaxHooks {
		return fmt.Errorf("%w: name: a network may have %d webhooks; remove one first", rpc.ErrRefused, MaxHooks)
	}
	return s.save(ctx, hooksThing, hookAttribute, c.Next, wire.MustMarshal(h))
}
