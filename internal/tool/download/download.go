// Package download fetches a published list, and says what shows it to be old or incomplete. Half of a list would read as many reopenings.
package download

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/platform/host"
)

// A Fetcher calls publishers. No error of its own has an address's query, which may hold a key.
type Fetcher struct {
	MaxBytes  int64         // of a list, with all its pages
	Patience  time.Duration // for each answer
	AllowHTTP bool          // off loopback too
	Header    http.Header
}

// A List is what a publisher gave.
type List struct {
	Body      []byte
	Published time.Time // by the publisher's word; zero if it gave none
	Framed    bool      // the transfer marked its end
	// Age is how long a cache may have kept it.
	Age time.Duration
	// Next is the address of its next page, if a header names one.
	Next string

	stated  time.Duration // what its Age header makes of Age
	partial string        // why it is known to lack rows
	limits  []int         // the most rows that its address asks for
	total   int           // how many rows its headers say that there are, or 0
	counted bool          // its publisher would have said that there are more
}

// MayBeFresher reports whether some of the list's age rests only on its Date, and so on two clocks.
func (l *List) MayBeFresher() bool { return l.Age > l.stated }

// Check refuses an address at which others could answer for the publisher.
func (f Fetcher) Check(address string) error {
	switch u, err := url.Parse(address); {
	case err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http":
		return errors.New("it is no http or https URL")
	case u.Scheme == "http" && !f.AllowHTTP && !host.IsLoopback(u.Hostname()):
		return errors.New("anybody on the way could answer for it, and lift its warnings; use https, or give --allow-http")
	}
	return nil
}

var (
	client = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	// webPage matches the start of a sign-in page or of an error page.
	webPage = regexp.MustCompile(`(?is)^(\x{feff})?\s*(<\?xml.*?\?>\s*|<!--.*?-->\s*)*<(!doctype\s+html|html|head|body|title|h1)\b`)
)

// Get returns one answer.
func (f Fetcher) Get(ctx context.Context, address string) (List, error) {
	if err := f.Check(address); err != nil {
		return List{}, err
	}
	brief, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	list, err := f.get(brief, address)
	if hidden, is := errors.AsType[*url.Error](err); is {
		err = hidden.Err
	}
	if err != nil && brief.Err() != nil {
		return List{}, cmp.Or(ctx.Err(), fmt.Errorf("the publisher did not finish its answer in %v", f.Patience))
	}
	return list, err
}

func (f Fetcher) get(ctx context.Context, address string) (none List, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return none, err
	}
	request.Header.Set("User-Agent", "entente/"+version.String())
	request.Header.Set("Cache-Control", "no-cache")
	for name, values := range f.Header {
		request.Header[name] = values
	}
	answer, err := client.Do(request)
	if err != nil {
		return none, err
	}
	defer answer.Body.Close()
	if to, err := answer.Location(); err == nil && answer.StatusCode/100 == 3 {
		return none, fmt.Errorf("it is redirected to %.200q; if the list has moved there, watch that address", to.Scheme+"://"+to.Host+to.Path)
	} else if answer.StatusCode != http.StatusOK {
		return none, fmt.Errorf("the publisher answered %d %s", answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	var body bytes.Buffer
	switch _, err := body.ReadFrom(io.LimitReader(answer.Body, f.MaxBytes+1)); {
	case err != nil:
		return none, fmt.Errorf("it was cut short after %d bytes: %w", body.Len(), err)
	case int64(body.Len()) > f.MaxBytes:
		return none, f.tooLarge()
	case webPage.Match(body.Bytes()[:min(body.Len(), 4096)]):
		return none, errors.New("it is a web page, such as one for signing in or of an error, and no list")
	}
	published, _ := http.ParseTime(answer.Header.Get("Last-Modified")) // it may give none
	framed := answer.ContentLength >= 0 || answer.TransferEncoding != nil || answer.Uncompressed || answer.ProtoMajor > 1
	list := List{Body: body.Bytes(), Published: published, Framed: framed, Age: ageOf(answer.Header, time.Now()), stated: statedAge(answer.Header)}
	list.notePage(request.URL, answer.Header)
	return list, nil
}

// ageOf reckons as RFC 9111 does, since some caches give no Age and leave the Date as it was. A Date is believed only beyond the error of ordinary clocks.
func ageOf(h http.Header, now time.Time) (age time.Duration) {
	const usualSkew = time.Minute
	age = statedAge(h)
	if date, err := http.ParseTime(h.Get("Date")); err == nil && date.Year() >= 2000 && now.Sub(date) > usualSkew {
		age = max(age, now.Sub(date))
	}
	return age
}

func statedAge(h http.Header) time.Duration {
	first, _, _ := strings.Cut(h.Get("Age"), ",")
	if seconds, _ := strconv.ParseUint(strings.TrimSpace(first), 10, 29); seconds > 0 { // too large a number gives the largest
		return time.Duration(seconds+1) * time.Second
	}
	return 0
}

func (f Fetcher) tooLarge() error {
	return fmt.Errorf("it is larger than the limit of %d MiB, which --max-mib raises", f.MaxBytes>>20)
}
