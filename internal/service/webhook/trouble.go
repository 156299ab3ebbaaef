package webhook

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/ordering"
)

// A person takes a quiet channel for a quiet night. So a hook for people also tells when reports stop coming, and when they come again.
// Those messages wait neither for the hook's interval nor for a merge.

const (
	// A partner is out of reach once its reports are cutAfter old, and a second look has seen that. A gateway's restart is no news.
	cutAfter = 15 * time.Second

	partnerTrouble, feedTrouble = "partner ", "feed "
	// unnamedFeed stands for the home-only feeds.
	unnamedFeed = feedTrouble
)

// troubles are sentences, by what they are about.
type troubles map[string]string

// troublesOf keeps a partner's trouble, if it has been told, until the merge has ended.
func troublesOf(links answer.Links, feeds []apitypes.Feed, homeOnly bool, told troubles) troubles {
	now := troubles{}
	for network, p := range links.Partners {
		key, silent := partnerTrouble+network, p.Link != "up" && !p.Relayed || p.Stalled != ""
		since := "Any of its reports may be missing."
		if p.AsOf != nil {
			since = "Its reports since " + p.AsOf.UTC().Format("2 Jan 2006 15:04 MST") + " may be missing."
		}
		switch {
		case told[key] != "" && (silent || p.Merging):
			now[key] = told[key]
		case !silent || p.LeastAge != nil && *p.LeastAge < cutAfter.Seconds():
		case p.Link == "up":
			now[key] = fmt.Sprintf("The link to %s is up, but nothing is coming. %s", network, since)
		default:
			now[key] = fmt.Sprintf("The link to %s is %s. %s", network, p.Link, since)
		}
	}
	for _, f := range feeds {
		if f.Late != "" && f.HomeOnly && !homeOnly {
			now[unnamedFeed] = "A feed is late, so its facts may be out of date. The console names it."
		} else if f.Late != "" {
			now[feedTrouble+f.Feed] = strings.Replace(f.Late, f.Feed, plain(f.Feed), 1)
		}
	}
	return now
}

// letterOfTroubles says what has begun and ended, and returns what will then have been told.
func letterOfTroubles(network, console string, told, now troubles, feeds []apitypes.Feed, homeOnly bool) (l letter, next troubles) {
	next = maps.Clone(told)
	for _, key := range slices.Sorted(maps.Keys(now)) {
		if told[key] == "" && len(l.Parts) < mostParts {
			l.Parts, next[key] = append(l.Parts, part{Text: now[key], Link: console + "/#/health"}), now[key]
		}
	}
	begun := len(l.Parts)
	for _, key := range slices.Sorted(maps.Keys(told)) {
		if now[key] != "" || len(l.Parts) == mostParts {
			continue
		}
		delete(next, key)
		named := slices.ContainsFunc(feeds, func(f apitypes.Feed) bool { return feedTrouble+f.Feed == key && (homeOnly || !f.HomeOnly) })
		switch partner, is := strings.CutPrefix(key, partnerTrouble); {
		case is:
			l.Parts = append(l.Parts, part{Text: fmt.Sprintf("Reports from %s are coming again, and the merge has ended. See what it changed.", partner), Link: console + "/#/merges"})
		case named:
			l.Parts = append(l.Parts, part{Text: fmt.Sprintf("The feed %s is current again.", plain(strings.TrimPrefix(key, feedTrouble)))})
		default:
			l.Parts = append(l.Parts, part{Text: "A feed that was late is current again, or is no longer watched."})
		}
	}
	switch {
	case begun > 0:
		l.Title = fmt.Sprintf("Entente, %s: reports are missing, so silence here is no all-clear.", network)
	case len(next) > 0:
		l.Title = fmt.Sprintf("Entente, %s: some reports are coming again, and others are still missing.", network)
	default:
		l.Title = fmt.Sprintf("Entente, %s: reports are coming again.", network)
	}
	return l, next
}

// tellOfTroubles runs until ctx ends.
func (s *sender) tellOfTroubles(ctx context.Context) {
	var seen troubles // at the last look
	s.mu.Lock()
	s.unnoticed = time.Now()
	s.mu.Unlock()
	for wait, failures := lookEvery, 0; host.Sleep(ctx, wait); {
		var err error
		s.outbox.retry(ctx, s.service.outside, s.hook, s.restrictions)
		if wait = lookEvery; !s.service.coveredEarlier(ctx, s.hook.id()) {
			err = host.Contain(func() (err error) { seen, err = s.notice(ctx, seen); return err })
		}
		s.mu.Lock()
		if failures++; err == nil {
			failures, s.noticeTrouble, s.unnoticed = 0, "", time.Now()
		} else {
			wait, s.noticeTrouble = min(lookEvery<<min(failures, 10), maxBackoff), err.Error()
		}
		s.mu.Unlock()
	}
}

// notice delivers and records what has changed, and returns the troubles that it saw.
func (s *sender) notice(ctx context.Context, before troubles) (seen troubles, _ error) {
	service, id := s.service, s.hook.id()
	held, err := service.notices.Read(ctx, false)
	if err != nil {
		return nil, err
	}
	feeds, err := service.Feeds.List(ctx, false)
	if err != nil {
		return nil, err
	}
	told, links := troubles{}, service.Links()
	_ = json.Unmarshal(held.Entries[id].Value, &told) // at first there is none
	seen = troublesOf(links, feeds, s.hook.HomeOnly, told)
	now := maps.Clone(seen)
	maps.DeleteFunc(now, func(key, _ string) bool { return before[key] == "" && told[key] == "" })
	for key, said := range told { // one that has left has not come back
		if partner, is := strings.CutPrefix(key, partnerTrouble); is && links.Partners[partner].Link == "" {
			now[key] = said
		}
	}
	l, next := letterOfTroubles(service.store.Identity.Network, service.console(s.hook), told, now, feeds, s.hook.HomeOnly)
	if l.Parts == nil {
		return seen, nil
	}
	if c, err := service.hooks(ctx); err != nil || c.Hooks[s.hook.Name] != s.hook {
		return seen, err
	}
	body, _ := json.Marshal(s.hook.render(l)) // it holds only text
	m := &message{body: body, id: fmt.Sprintf("msg_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s\n%d\n%s", id, held.Last(id), body)))}
	if _, err := s.outbox.send(ctx, service.outside, s.hook, m); err != nil {
		return seen, err
	}
	change, err := ordering.Begin(ctx, service.store)
	if err != nil {
		return seen, err
	}
	value, _ := json.Marshal(next)
	entries, err := held.Set(ctx, change, map[string][]byte{id: value})
	if err != nil {
		return seen, err
	}
	return seen, service.notices.Write(ctx, entries)
}
