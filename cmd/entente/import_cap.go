package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/net/publicsuffix"

	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/tool/download"
	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/terminal"
)

const (
	maxAlertBytes = 16 << 20
	// maxLinks bounds the messages that one poll fetches. The next goes on with the rest.
	maxLinks = 2000
	maxPages = 50
)

// readAlerts reads a file if it is CAP. It leaves a pipe, and any trouble in opening it, to the reader of tables.
func readAlerts(path string) (_ capalert.File, is bool, _ error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return capalert.File{}, false, nil
	}
	in, err := os.Open(path)
	if err != nil {
		return capalert.File{}, false, err
	}
	defer in.Close()
	start := make([]byte, 8192)
	if n, _ := in.ReadAt(start, 0); !capalert.Is(start[:n]) {
		return capalert.File{}, false, nil
	}
	text, err := io.ReadAll(io.LimitReader(in, maxAlertBytes+1))
	if len(text) > maxAlertBytes {
		return capalert.File{}, true, fmt.Errorf("it is larger than the limit of %d MiB for CAP", maxAlertBytes>>20)
	}
	file, unread := capalert.Parse(text)
	return file, true, cmp.Or(err, unread)
}

// loadAlerts reports a feed's messages, as of some time ago. It then fails if any is missing, unless that is a test.
func (l *loading) loadAlerts(ctx context.Context, name string, feed capalert.File, age time.Duration) error {
	l.alerts.Source, l.alerts.Issuer = l.as, l.Issuer
	messages := feed.Messages
	earliest, latest := l.options.Clock.Bounds()
	plan, err := l.alerts.Plan(ctx, messages, earliest.Add(-age), latest, feed.Missing...)
	if err == nil && !l.DryRun {
		err = l.alerts.Send(ctx, plan)
	}
	for i := 0; i < len(plan) && l.DryRun && err == nil; i++ {
		err = l.printReport(l.out, &fileimport.Report{Observation: plan[i], Outcome: fileimport.New})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	tests, notes := 0, l.alerts.Warnings
	for i := range messages {
		if !messages[i].Actual {
			tests++
		}
	}
	var problem error
	for _, m := range feed.Missing {
		if m.Test {
			notes = append(notes, "A test was passed over: "+m.Why.Error())
		} else {
			problem = cmp.Or(problem, fmt.Errorf("%s: %w", name, m.Why))
		}
	}
	if l.JSON {
		err = terminal.JSON(l.out, map[string]any{"file": name, "dry_run": l.DryRun, "messages": len(messages), "tests": tests, "reports": len(plan), "notes": append([]string{}, notes...)})
	} else {
		summary := fmt.Sprintf("%s: CAP messages %d (tests and the like %d), %s %d", name, len(messages), tests, cmp.Or(marked(l.DryRun, "would report"), "reported"), len(plan))
		for _, line := range append([]string{summary}, notes...) {
			fmt.Fprintln(l.out, terminal.Text(line))
		}
	}
	return cmp.Or(problem, err)
}

// A linkedAlerts has the messages to which a feed last linked, so that each is fetched once. One whose entry has no date may change unseen, and is not kept.
type linkedAlerts map[capalert.Link]capalert.File

// follow returns all the messages of a feed, from its other pages and its links too. One that cannot be had holds up no other.
func (l *loading) follow(ctx context.Context, first download.List, known linkedAlerts) (all capalert.File, listed linkedAlerts, err error) {
	base, _ := url.Parse(l.Watch) // it has been fetched
	fetcher, fetched := l.fetcher(), 0
	fetcher.MaxBytes, listed = maxAlertBytes, linkedAlerts{}
	read := func(answer download.List) (capalert.File, error) {
		file, err := capalert.Parse(answer.Body)
		file.Next = cmp.Or(file.Next, answer.Next)
		return file, err
	}
	fetch := func(from *url.URL, link string) (*url.URL, capalert.File, error) {
		address, err := from.Parse(link)
		if fetched++; err != nil || !sameSite(base, address) {
			return nil, capalert.File{}, errors.New("it is at another site than the feed")
		} else if fetched > maxLinks {
			return nil, capalert.File{}, errors.New("there are too many for one poll")
		}
		answer, err := fetcher.Get(ctx, address.String())
		if err != nil {
			return nil, capalert.File{}, err
		}
		file, err := read(answer)
		if err == nil && !capalert.Is(answer.Body) {
			err = errors.New("it is neither a CAP message nor a feed")
		}
		return address, file, err
	}
	take := func(file capalert.File) {
		all.Messages, all.Missing = append(all.Messages, file.Messages...), append(all.Missing, file.Missing...)
	}
	page, err := read(first)
	if err != nil {
		return all, known, err
	}
	visited, order := map[string]bool{}, descent{}
	for at, count := base, 1; ; count++ {
		before := len(all.Messages)
		take(page)
		for _, link := range page.Links {
			file, cached := known[link]
			var err error
			if !cached {
				if _, file, err = fetch(at, link.URL); err == nil && len(file.Messages) == 0 {
					err = errors.New("it is no CAP message")
				}
			}
			if bare, _, _ := strings.Cut(link.URL, "?"); err != nil {
				all.Missing = append(all.Missing, link.Missed(fmt.Errorf("the alert at %.200s is missing: %w", bare, err)))
			} else if take(file); link.Updated != "" {
				listed[link] = file
			}
		}
		order.add(all.Messages[before:])
		visited[at.String()] = true
		if next, wrong := at.Parse(page.Next); page.Next == "" || wrong == nil && visited[next.String()] || count > 1 && len(page.Messages)+len(page.Links)+len(page.Missing) == 0 {
			return all, listed, nil
		} else if count == maxPages {
			err = fmt.Errorf("a poll reads only %d", maxPages)
		} else {
			at, page, err = fetch(at, page.Next)
		}
		if err != nil {
			all.Missing = append(all.Missing, order.missed(fmt.Errorf("its page %d is missing: %w", count+1, err)))
			return all, listed, nil
		}
	}
}

// A descent is what shows that a feed's pages go from new to old.
type descent struct {
	oldest     time.Time
	fell, rose bool
}

func (d *descent) add(page []capalert.Message) {
	before := d.oldest
	for i := range page {
		sent := page[i].Sent
		if !before.IsZero() {
			d.fell, d.rose = d.fell || sent.Before(before), d.rose || sent.After(before)
		}
		if d.oldest.IsZero() || sent.Before(d.oldest) {
			d.oldest = sent
		}
	}
}

// missed returns what is known of the pages after those that were read.
func (d *descent) missed(why error) capalert.Missing {
	if !d.fell || d.rose {
		return capalert.Missing{Why: why}
	}
	return capalert.Missing{Why: why, Sent: d.oldest, Behind: true}
}

// sameSite keeps a publisher from having this machine call, and send its key, anywhere else.
func sameSite(feed, link *url.URL) bool {
	site := func(u *url.URL) string {
		if domain, err := publicsuffix.EffectiveTLDPlusOne(u.Hostname()); err == nil && u.Scheme == "https" && u.Port() == "" && !isAddress(u.Hostname()) {
			return domain
		}
		return u.Scheme + "://" + u.Host
	}
	return site(feed) == site(link)
}

func isAddress(host string) bool {
	return strings.Trim(host, "0123456789.") == "" || strings.Contains(host, ":")
}
