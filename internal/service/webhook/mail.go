package webhook

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	netmail "net/mail"
	"net/url"
	"strconv"
	"strings"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/wneessen/go-mail"

	"example.org/entente/internal/platform/host"
)

const mailto = "mailto:"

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
func (Mailer) RoundTrip(r *http.Request) (*http.Response, error) {
	defer r.Body.Close()
	var e email
	m := mail.NewMsg(mail.WithNoDefaultUserAgent())
	if err := json.NewDecoder(r.Body).Decode(&e); err != nil {
		return nil, err
	} else if err := cmp.Or(m.From(e.From), m.To(e.To...)); err != nil {
		return nil, err
	}
	m.Subject(e.Subject)
	m.SetBodyString(mail.TypeTextPlain, e.Text)
	m.SetMessageIDWithValue(r.Header.Get(standardwebhooks.HeaderWebhookID) + "@entente.invalid")
	m.SetGenHeader("Auto-Submitted", "auto-generated")
	server, err := mail.NewClient(r.URL.Hostname(), optionsFor(r.URL)...)
	if err == nil {
		err = server.DialAndSendWithContext(r.Context(), m)
	}
	if err != nil && !m.IsDelivered() {
		return nil, fmt.Errorf("mail by %s: %w", r.URL.Host, err)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, nil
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
