package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	netmail "net/mail"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/wneessen/go-mail"

	"example.org/entente/internal/platform/host"
)

const (
	mailto = "mailto:"
	// mailTimeout is how long a server may take over a message that it has whole (RFC 5321, section 4.5.3.2.6). To give up sooner is to send it twice.
	mailTimeout = 10 * time.Minute
	// refusedHeader, in a Mailer's answer, says why a recipient has not got a message that others have.
	refusedHeader = "Refused"
	// deferredHeader, in its answer, names one who was refused only for now. In a request, it names one of the only ones to try.
	deferredHeader = "Deferred"
)

func (h hook) mails() bool { return strings.HasPrefix(h.URL, mailto) }

func (h hook) recipients() []string { return strings.Split(strings.TrimPrefix(h.URL, mailto), ",") }

func (h hook) checkMail() error {
	for _, to := range h.recipients() {
		if _, err := netmail.ParseAddress(to); err != nil || len(h.URL) > longestURL || strings.Contains(to, "?") {
			return errors.New("url: want mailto: and some addresses with commas between, in at most 2,048 bytes")
		}
	}
	if _, err := netmail.ParseAddress(h.From); err != nil || len(h.From) > longestURL {
		return errors.New("from: want the address from which the e-mail comes")
	}
	if u, err := url.Parse(h.SMTP); err != nil || u.Hostname() == "" || u.Scheme != "smtp" && u.Scheme != "smtps" || len(h.SMTP) > longestURL {
		return errors.New("smtp: want smtp://USER:PASSWORD@HOST:587, or smtps:// for a server that begins with TLS")
	}
	return nil
}

// An email is the body of a request to a Mailer.
type email struct {
	From          string
	To            []string
	Subject, Text string
}

func (h hook) email(l letter) email {
	paragraphs := []string{l.Title}
	for _, p := range l.Parts {
		paragraphs = append(paragraphs, strings.Join(strings.FieldsFunc(p.Text+"\n"+p.Detail+"\n"+p.Link, func(c rune) bool { return c == '\n' }), "\n"))
	}
	return email{h.From, h.recipients(), l.Title, strings.Join(paragraphs, "\n\n") + "\n"}
}

// A Mailer sends e-mail for the URLs smtp: and smtps:. It is a transport, so whatever keeps a copy of the network from calling webhooks keeps it from mailing too.
type Mailer struct{}

// RoundTrip implements http.RoundTripper.
func (Mailer) RoundTrip(r *http.Request) (*http.Response, error) { return send(r) }

func send(r *http.Request, more ...mail.Option) (*http.Response, error) {
	defer r.Body.Close()
	var e email
	m := mail.NewMsg(mail.WithNoDefaultUserAgent())
	if err := json.NewDecoder(r.Body).Decode(&e); err != nil {
		return nil, err
	} else if err := cmp.Or(m.From(e.From), m.To(e.To...)); err != nil {
		return nil, err
	}
	if r.Header.Get(deferredHeader) != "" {
		e.Subject, e.Text = "Delayed: "+e.Subject, "Your mail server held this message up, and newer ones may have come before it. Check the console before you act on it.\n\n"+e.Text
	}
	m.Subject(e.Subject)
	m.SetBodyString(mail.TypeTextPlain, e.Text)
	m.SetMessageIDWithValue(r.Header.Get(standardwebhooks.HeaderWebhookID) + "@entente.invalid")
	m.SetGenHeader("Auto-Submitted", "auto-generated")
	server, err := mail.NewClient(r.URL.Hostname(), append(optionsFor(r.URL), more...)...)
	var to []string
	if err == nil {
		to, err = m.GetRecipients()
	}
	if only := r.Header.Values(deferredHeader); only != nil {
		to = only
	}
	var refusals map[string]error
	if err == nil {
		refusals, err = sendTo(r.Context(), server, m, to)
	}
	if err != nil {
		return nil, fmt.Errorf("mail by %s: %w", r.URL.Host, err)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: headerOf(refusals), Body: http.NoBody, Request: r}, nil
}

// isFinal reports whether a server has said that trying again is of no use.
func isFinal(err error) bool {
	reply, is := errors.AsType[*textproto.Error](err)
	return is && reply.Code/100 == 5
}

func headerOf(refusals map[string]error) http.Header {
	header := http.Header{}
	for _, address := range slices.Sorted(maps.Keys(refusals)) {
		header.Add(refusedHeader, refusals[address].Error())
		if !isFinal(refusals[address]) {
			header.Add(deferredHeader, address)
		}
	}
	return header
}

// sendTo is one dialogue, which fails only if nobody has got the message. The library's own gives a message up if any recipient is refused.
func sendTo(ctx context.Context, server *mail.Client, m *mail.Msg, to []string) (refusals map[string]error, _ error) {
	from, err := m.GetSender(false)
	if err != nil {
		return nil, err
	}
	c, err := server.DialToSMTPClientWithContext(ctx)
	if err != nil {
		return nil, err
	}
	hangUp := func() { _ = c.Text.Close() } // unlike c.Close, it does not wait for a reply that is being read
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	if err := c.Mail(from); err != nil {
		return nil, err
	}
	refusals = map[string]error{}
	for _, address := range to {
		if err := cmp.Or(c.UpdateDeadline(postTimeout), c.Rcpt(address)); err != nil {
			refusals[address] = fmt.Errorf("%s was refused: %w", address, err)
		}
	}
	if len(refusals) == len(to) {
		return nil, refusals[to[0]]
	}
	data, err := c.Data()
	if err == nil {
		_, err = m.WriteTo(data)
	}
	if err == nil {
		err = cmp.Or(c.UpdateDeadline(mailTimeout), data.Close())
	}
	if err == nil && c.UpdateDeadline(postTimeout) == nil {
		_ = c.Quit() // the message has been taken
	}
	return refusals, err
}

// optionsFor insists on TLS, but for a server on this machine.
func optionsFor(server *url.URL) []mail.Option {
	options, port, auth := []mail.Option{mail.WithTimeout(postTimeout)}, 587, mail.SMTPAuthAutoDiscover
	if server.Scheme == "smtps" {
		options, port = append(options, mail.WithSSL()), 465
	} else if host.IsLoopback(server.Hostname()) {
		options, auth = append(options, mail.WithTLSPolicy(mail.NoTLS)), mail.SMTPAuthPlainNoEnc
	}
	if given, err := strconv.Atoi(server.Port()); err == nil {
		port = given
	}
	if password, has := server.User.Password(); has {
		options = append(options, mail.WithSMTPAuth(auth), mail.WithUsername(server.User.Username()), mail.WithPassword(password))
	}
	return append(options, mail.WithPort(port))
}
