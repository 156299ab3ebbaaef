// Package webhook tells other systems of escalated facts, of hazards and of overdue facts.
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
	"net/url"
	"strings"

	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// Limits on hooks.
const (
	MaxHooks     = 16
	DefaultEvery = 30 // seconds
	maxEvery     = 24 * 60 * 60
)

// A hook is a apitypes.Webhook as it is stored. One with no URL has been removed.
type hook struct {
	Name         string `json:"name"`
	URL          string `json:"url"`
	Secret       string `json:"secret"`
	EverySeconds int    `json:"every_seconds,omitempty"`
	HomeOnly     bool   `json:"home_only,omitempty"`
	On           string `json:"on,omitempty"` // empty for the queue
	Kind         string `json:"kind,omitempty"`
	Area         string `json:"area,omitempty"`

	// These are of a hook for people.
	Format  string `json:"format,omitempty"`
	Console string `json:"console,omitempty"`
	SMTP    string `json:"smtp,omitempty"`
	From    string `json:"from,omitempty"`

	// These last for as long as it has the same URL and subject, and is not removed.
	Account string `json:"account,omitempty"` // its id
	Losses  string `json:"losses,omitempty"`  // those that came before it was added
}

// id names the record of what a receiver was told. A hook that is stored with none has that of its settings.
func (h hook) id() string {
	if h.Account != "" {
		return h.Account
	}
	text := h.Name + "\n" + h.URL
	if h.HomeOnly {
		text += "\nhome-only"
	}
	return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text)))
}

func (h hook) check() error {
	if err := cmp.Or(h.checkReceiver(), h.checkLetters()); err != nil {
		return err
	}
	encoded, prefixed := strings.CutPrefix(h.Secret, apitypes.SecretPrefix)
	if key, err := base64.StdEncoding.DecodeString(encoded); (!prefixed || err != nil || len(key) < 24 || len(key) > 64) && (h.Secret != "" || !h.isForPeople()) {
		return fmt.Errorf("secret: want %s and then 24 to 64 random bytes in base64", apitypes.SecretPrefix)
	}
	if h.EverySeconds < 1 || h.EverySeconds > maxEvery {
		return fmt.Errorf("every_seconds: must be from 1 to %d", maxEvery)
	}
	return h.checkWatch()
}

const longestURL = 2048

func (h hook) checkReceiver() error {
	if h.mails() {
		return h.checkMail()
	}
	u, err := url.Parse(h.URL)
	if err != nil || len(h.URL) > longestURL || u.Hostname() == "" ||
		u.Scheme != "https" && (u.Scheme != "http" || !host.IsLoopback(u.Hostname())) {
		return errors.New("url: want https://HOST/PATH, http to a loopback address, or mailto:ADDRESS, in at most 2,048 bytes")
	} else if h.SMTP+h.From != "" {
		return errors.New("smtp: with from, is only for a mailto: address")
	}
	return nil
}

// askAbout runs a query where a private thing is.
func askAbout[Req, Resp any](ctx context.Context, s *store.Store, q store.Query[Req, Resp], thing string, req Req) (resp Resp, err error) {
	parts, _, err := q.Ask(ctx, s, []record.Partition{record.PartitionOf(thing)}, false, req)
	if err != nil {
		return resp, err
	}
	return parts[0], nil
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
