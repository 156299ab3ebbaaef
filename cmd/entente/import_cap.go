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

	"golang.org/x/net/publicsuffix"

	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/terminal"
)

const (
	maxAlertBytes = 16 << 20
	// maxLinks bounds the messages that one poll fetches. The next goes on with the rest.
	maxLinks = 2000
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

// loadAlerts reports some messages. It then fails if there is a problem, which is why others are missing.
func (l *loading) loadAlerts(ctx context.Context, name string, messages []capalert.Message, problem string) error {
	l.alerts.Source, l.alerts.Issuer = l.as, l.Issuer
	earliest, latest := l.options.Clock.Bounds()
	plan, err := l.alerts.Plan(ctx, messages, earliest, latest)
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
	if l.JSON {
		err = terminal.JSON(l.out, map[string]any{"file": name, "dry_run": l.DryRun, "messages": len(messages), "tests": tests, "reports": len(plan), "notes": append([]string{}, notes...)})
	} else {
		summary := fmt.Sprintf("%s: CAP messages %d (tests and the like %d), %s %d", name, len(messages), tests, cmp.Or(marked(l.DryRun, "would report"), "reported"), len(plan))
		for _, line := range append([]string{summary}, notes...) {
			fmt.Fprintln(l.out, terminal.Text(line))
		}
	}
	if problem != "" {
		return errors.New(name + ": " + problem)
	}
	return err
}

// A linkedAlerts has the messages to which a feed last linked, so that each is fetched once.
type linkedAlerts map[capalert.Link][]capalert.Message

// follow returns the messages of a feed, and why any is missing. One that cannot be had holds up no other.
func (l *loading) follow(ctx context.Context, feed capalert.File, known linkedAlerts) (messages []capalert.Message, listed linkedAlerts, problem string) {
	base, _ := url.Parse(l.Watch) // it has been fetched
	fetcher, fetched := l.fetcher(), 0
	fetcher.MaxBytes, messages, listed = maxAlertBytes, feed.Messages, linkedAlerts{}
	fetch := func(link string) ([]capalert.Message, error) {
		address, err := base.Parse(link)
		if fetched++; err != nil || !sameSite(base, address) {
			return nil, errors.New("it is at another site than the feed")
		} else if fetched > maxLinks {
			return nil, errors.New("there are too many for one poll")
		}
		answer, err := fetcher.Get(ctx, address.String())
		if err != nil {
			return nil, err
		}
		file, err := capalert.Parse(answer.Body)
		if err == nil && len(file.Messages) == 0 {
			err = errors.New("it is no CAP message")
		}
		return file.Messages, err
	}
	for _, link := range feed.Links {
		some, err := known[link], error(nil)
		if some == nil {
			some, err = fetch(link.URL)
		}
		if bare, _, _ := strings.Cut(link.URL, "?"); err != nil {
			problem = cmp.Or(problem, fmt.Sprintf("the alert at %.200s is missing: %v", bare, err))
		} else {
			messages, listed[link] = append(messages, some...), some
		}
	}
	return messages, listed, problem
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
