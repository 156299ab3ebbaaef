package webhook

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wneessen/go-mail"

	"example.org/entente/internal/format/apitypes"
)

// A mailServer answers over pipes, so that it can be slow in simulated time.
type mailServer struct {
	reply func(recipient string) string
	scan  time.Duration

	mu  sync.Mutex
	got []string // a recipient for each copy
}

func (s *mailServer) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go s.serve(textproto.NewConn(far))
	return near, nil
}

func (s *mailServer) serve(c *textproto.Conn) {
	defer func() { _ = c.Close() }() // a pipe always closes
	var to []string
	for reply := "220 ready"; c.PrintfLine("%s", reply) == nil; {
		line, err := c.ReadLine()
		if err != nil {
			return
		}
		reply = "250 ok"
		if address, is := strings.CutPrefix(line, "RCPT TO:"); is {
			if reply = s.reply(address); reply[0] == '2' {
				to = append(to, address)
			}
		} else if line == "DATA" && c.PrintfLine("354 go on") == nil {
			_, _ = c.ReadDotBytes() // a broken pipe ends the loop
			s.mu.Lock()
			s.got = append(s.got, to...)
			s.mu.Unlock()
			time.Sleep(s.scan)
		}
	}
}

func (s *mailServer) deliver(t *testing.T, to ...string) ([]error, error) {
	m := mail.NewMsg()
	m.SetBodyString(mail.TypeTextPlain, "closed")
	server, err := mail.NewClient("localhost", append(optionsFor(&url.URL{Scheme: "smtp", Host: "localhost"}), mail.WithDialContextFunc(s.dial))...)
	if err := errors.Join(err, m.From("entente@eoc.example"), m.To(to...)); err != nil {
		t.Fatal(err)
	}
	return deliver(t.Context(), server, m)
}

func TestARefusedRecipientKeepsNoMailFromTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s := &mailServer{reply: func(to string) string {
			switch {
			case strings.Contains(to, "leaver"):
				return "550 no such user"
			case strings.Contains(to, "full"), strings.Contains(to, "grey") && time.Since(began) < 10*time.Second:
				return "450 not now"
			}
			return "250 ok"
		}}
		refused, err := s.deliver(t, "leaver@a.example", "duty@a.example", "grey@a.example", "full@a.example")
		if err != nil || !slices.Equal(s.got, []string{"<duty@a.example>", "<grey@a.example>"}) {
			t.Errorf("it reached %v: %v", s.got, err)
		}
		if len(refused) != 2 || !strings.Contains(refused[0].Error(), "full@") || !strings.Contains(refused[1].Error(), "leaver@") {
			t.Errorf("the refusals are %v", refused)
		}
		if _, err := s.deliver(t, "leaver@a.example", "full@a.example"); err == nil {
			t.Error("a message that nobody got counts as delivered")
		}
	})
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAMailServerMayTakeMinutesOverAMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mailServer{reply: func(string) string { return "250 ok" }, scan: 9 * time.Minute}
		_, err := post(t.Context(), transportFunc(func(r *http.Request) (*http.Response, error) {
			_, err := s.deliver(t, "duty@a.example")
			if err = errors.Join(err, r.Context().Err()); err != nil {
				return nil, err
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}), hook{URL: "mailto:duty@a.example", SMTP: "smtp://localhost"}, &message{})
		if err != nil || len(s.got) != 1 {
			t.Errorf("it reached %v: %v", s.got, err)
		}
	})
}

func TestAWebhookThatMissesSomebodyRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	for sender, want := range map[apitypes.WebhookSender]bool{
		{}: false, {Error: "503", FailingSeconds: 5}: false, {Error: "404", FailingSeconds: 61}: true, {Error: "a was refused"}: true,
	} {
		if isFailing(sender) != want {
			t.Errorf("%+v raises an alarm: %t", sender, !want)
		}
	}
}
