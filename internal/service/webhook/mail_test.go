package webhook

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/textproto"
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

	mu   sync.Mutex
	got  []string // a recipient for each copy
	last string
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
			text, _ := c.ReadDotBytes() // a broken pipe ends the loop
			s.mu.Lock()
			s.last = string(text)
			s.got = append(s.got, to...)
			s.mu.Unlock()
			time.Sleep(s.scan)
		}
	}
}

// RoundTrip is a Mailer's, with this server.
func (s *mailServer) RoundTrip(r *http.Request) (*http.Response, error) {
	return send(r, mail.WithDialContextFunc(s.dial))
}

func mailTo(to ...string) (hook, func(id string) *message) {
	h := hook{URL: mailto + strings.Join(to, ","), From: "entente@eoc.example", SMTP: "smtp://localhost"}
	body, _ := json.Marshal(h.email(letter{Title: "closed"})) // it holds only text
	return h, func(id string) *message { return &message{id: id, body: body} }
}

func TestARefusedRecipientKeepsNoMailFromTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s := &mailServer{reply: func(to string) string {
			switch {
			case strings.Contains(to, "leaver"):
				return "550 no such user"
			case strings.Contains(to, "grey") && time.Since(began) < time.Hour:
				return "450 not now"
			}
			return "250 ok"
		}}
		var o outbox
		h, next := mailTo("leaver@a.example", "duty@a.example", "grey@a.example")
		for _, id := range []string{"1", "2"} {
			if _, err := o.send(t.Context(), s, h, next(id)); err != nil || !strings.Contains(o.trouble(), "leaver@") || !strings.Contains(o.trouble(), "grey@") {
				t.Fatalf("the trouble is %q: %v", o.trouble(), err)
			}
		}
		if want := []string{"<duty@a.example>", "<duty@a.example>"}; !slices.Equal(s.got, want) || time.Since(began) > 0 {
			t.Errorf("after %v it has reached %v", time.Since(began), s.got)
		}
		for range 70 {
			time.Sleep(retryDeferredEvery)
			o.retry(t.Context(), s, h, func() string { return "" })
		}
		if want := []string{"<grey@a.example>", "<grey@a.example>"}; !slices.Equal(s.got[2:], want) || len(o.deferred) > 0 || !strings.Contains(s.last, "Subject: Delayed: ") {
			t.Errorf("in the end it has reached %v, and %d messages wait", s.got, len(o.deferred))
		}
		h, next = mailTo("leaver@a.example")
		if _, err := o.send(t.Context(), s, h, next("3")); err == nil {
			t.Error("a message that nobody got counts as delivered")
		}
	})
}

func TestDeferredMailIsDroppedOnceItIsRefusedForGoodOrAKindIsRestricted(t *testing.T) {
	t.Parallel()
	for restricts, later := range map[string]string{"": "550 no such user", "bridge": "250 ok"} {
		synctest.Test(t, func(t *testing.T) {
			reply := "450 not now"
			s := &mailServer{reply: func(to string) string {
				return map[bool]string{true: reply, false: "250 ok"}[strings.Contains(to, "grey")]
			}}
			var o outbox
			h, next := mailTo("duty@a.example", "grey@a.example")
			m := next("1")
			m.number = 1
			if _, err := o.send(t.Context(), s, h, m); err != nil || len(o.deferred) != 1 {
				t.Fatal(o.deferred, err)
			}
			reply = later
			if o.retry(t.Context(), s, h, func() string { return restricts }); len(s.got) != 1 || len(o.deferred) > 0 {
				t.Errorf("with %q restricted it has reached %v, and %d messages wait", restricts, s.got, len(o.deferred))
			}
		})
	}
}

func TestAMailServerMayTakeMinutesOverAMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &mailServer{reply: func(string) string { return "250 ok" }, scan: 9 * time.Minute}
		h, next := mailTo("duty@a.example")
		_, err := post(t.Context(), s, h, next("1"))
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
