package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/capalert"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/tool/download"
	"example.org/entente/internal/tool/fileimport"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/terminal"
)

type watchFlags struct {
	Watch     string        `help:"Poll this address in place of reading a file, until interrupted." placeholder:"URL" group:"Watching:"`
	Every     time.Duration `help:"How often." default:"5m" group:"Watching:"`
	Once      bool          `help:"Poll once, and fail if that fails: for a scheduler that runs it so often." group:"Watching:"`
	MaxAge    time.Duration `help:"Raise an alarm once the list's own time is this old. 0 is never." default:"24h" group:"Watching:"`
	Timeout   time.Duration `help:"The longest that an answer may take." default:"1m" group:"Watching:"`
	MaxMiB    int64         `help:"The largest list, with all its pages." default:"64" name:"max-mib" group:"Watching:"`
	Header    string        `help:"One to send, such as 'X-Api-Key: 123'." env:"ENTENTE_FEED_HEADER" group:"Watching:"`
	AllowHTTP bool          `help:"Trust plain http beyond this machine." name:"allow-http" group:"Watching:"`
}

func (w *watchFlags) fetcher() download.Fetcher {
	f := download.Fetcher{MaxBytes: w.MaxMiB << 20, Patience: w.Timeout, AllowHTTP: w.AllowHTTP, Header: http.Header{}}
	if name, value, given := strings.Cut(w.Header, ":"); given {
		f.Header.Set(strings.TrimSpace(name), strings.TrimSpace(value))
	}
	return f
}

// secretName matches the parameters in which publishers take a key.
var secretName = regexp.MustCompile(`(?i)key|token|secret|pass|auth|credential|signature|^(sig|pin|code)$`)

// name leaves out the address's query, which may hold a key. Feeds may differ only there, or far into their paths, so such a name ends in a digest.
func (w *watchFlags) name() (feed, file string) {
	u, _ := url.Parse(w.Watch) // it has been checked
	place := u.Host + strings.TrimSuffix(u.Path, "/")
	asked := slices.DeleteFunc(strings.Split(u.RawQuery, "&"), func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return pair == "" || secretName.MatchString(name)
	})
	if feed = fmt.Sprintf("%.60s", place); len(asked) > 0 || feed != place {
		feed = fmt.Sprintf("%.51s~%.4x", place, sha256.Sum256([]byte(place+"?"+strings.Join(asked, "&"))))
	}
	return feed, path.Base(u.Host + u.Path)
}

func (c *importCmd) draft(ctx context.Context) (err error) {
	list, name := download.List{}, c.File
	if c.Watch == "" {
		list.Body, err = os.ReadFile(c.File)
	} else if list, err = c.fetcher().Whole(ctx, c.Watch); err == nil {
		_, name = c.name()
	}
	if err != nil {
		return err
	}
	text, err := mapping.Draft(name, list.Body)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	_, err = fmt.Print(text)
	return err
}

// watch polls until ctx ends. No failure stops it but the network's refusal of its token, since a watcher that has gone mends nothing.
func (l *loading) watch(ctx context.Context) error {
	if err := l.fetcher().Check(l.Watch); err != nil {
		return fmt.Errorf("--watch: %w", err)
	} else if _, err := l.connect(); err != nil && !l.DryRun {
		return err
	} else if l.Header != "" && !strings.Contains(l.Header, ":") {
		return errors.New("--header: must be a name, a colon and a value")
	}
	poll := client.Poll{Every: int64(l.Every / time.Second), MaxAge: int64(l.MaxAge / time.Second)}
	if poll.Feed, _ = l.name(); l.options.Mapping != nil {
		poll.Feed, poll.HomeOnly = l.options.Mapping.Feed, l.options.Mapping.HomeOnly
	}
	linked := linkedAlerts{}
	for {
		next := time.Now().Add(l.Every)
		err := l.begin(ctx)
		if refusal, is := errors.AsType[*client.Error](err); is && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden) {
			return err
		} else if err == nil {
			if poll.Published, err = l.poll(ctx, &linked); err != nil {
				poll.Problem = err.Error()
			} else {
				poll.Problem = ""
			}
			if !l.DryRun && ctx.Err() == nil {
				err = cmp.Or(err, l.as.Polled(ctx, poll))
			}
		}
		if err = cmp.Or(err, l.out.Flush()); l.Once || l.DryRun {
			return err
		} else if err != nil && ctx.Err() == nil {
			fmt.Fprintln(os.Stderr, time.Now().UTC().Format(time.RFC3339), terminal.Text(err.Error()))
		}
		if !host.Sleep(ctx, time.Until(next)) {
			return nil
		}
	}
}

// poll loads the feed once, and returns the list's own time, if it has one.
func (l *loading) poll(ctx context.Context, linked *linkedAlerts) (none time.Time, _ error) {
	_, name := l.name()
	list, err := l.fetcher().Whole(ctx, l.Watch)
	if err == nil && l.Mapping == "" && capalert.Is(list.Body) {
		var feed capalert.File
		if feed, *linked, err = l.follow(ctx, list, *linked); err == nil {
			var kept time.Time // a quiet feed's own dates may rightly be old
			if list.Age > 0 {
				kept = time.Now().Add(-list.Age)
			}
			return kept, l.loadAlerts(ctx, name, feed, list.Age)
		}
	}
	if err != nil {
		return none, fmt.Errorf("%s: %w, so nothing was reported", name, err)
	}
	l.options.Poll, l.options.Whole = &list, l.Whole && list.Framed
	file, err := fileimport.Read(ctx, bytes.NewReader(list.Body), name, l.options)
	if errors.Is(err, fileimport.ErrNoRows) && l.Mapping != "" {
		return none, nil // a list of changes has none
	} else if err != nil {
		return none, err
	}
	return file.AsOf(), l.load(ctx, file)
}
