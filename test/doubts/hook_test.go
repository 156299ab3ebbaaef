package doubts_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"example.org/entente/client"
)

// webhook is the route of the way in which a store does the calling.
const webhook = "webhook"

// dispute gives a webhook something to tell of.
func (s site) dispute(network string) {
	s.Reporter(network, "optimist", "Roads").Say(placed("road/disputed", "open"))
	s.Reporter(network, "pessimist", "Roads").Say(placed("road/disputed", "closed"))
}

// listen sets a webhook. Its messages come from next, until stop is called.
func (s site) listen(homeOnly bool) (next func() reply, stop func()) {
	s.t.Helper()
	bodies := make(chan []byte, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			bodies <- body
		}
	}))
	s.t.Cleanup(receiver.Close) // so that no later receiver has its port, and gets its messages
	name, operator := "desk-"+receiver.URL[strings.LastIndex(receiver.URL, ":")+1:], s.Operator("norvale")
	s.must(operator.SetWebhook(s.t.Context(), client.Webhook{Name: name, URL: receiver.URL, Secret: client.NewSecret(), EverySeconds: 1, HomeOnly: homeOnly}))
	next = func() (r reply) {
		s.t.Helper()
		select {
		case body := <-bodies:
			r.status, r.text = http.StatusOK, string(body)
			r.addJSON(body)
		case <-time.After(time.Minute):
			s.t.Fatal("waited a minute for a webhook")
		}
		return r
	}
	return next, func() { s.must(operator.RemoveWebhook(s.t.Context(), name)) }
}

// firstNotice returns what a new webhook is told.
func (s site) firstNotice(homeOnly bool) reply {
	s.t.Helper()
	next, stop := s.listen(homeOnly)
	defer stop()
	return next()
}
