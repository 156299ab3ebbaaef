package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"entente/internal/answer"
	"entente/internal/record"
)

const (
	postTimeout = 15 * time.Second
	// maxValue cuts a long text value, so that a receiver's limit on bodies is not met.
	maxValue = 200
)

// A message is sent as it is until it is delivered.
type message struct {
	number    uint64
	id        string // the same from any store that has the same news
	body      []byte
	changes   []change
	delivered bool
}

func (s *Service) compose(ctx context.Context, h hook, number uint64, n news) (*message, error) {
	cases, fresh, err := s.reader.Cases(ctx, n.describe)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(cases, func(a, b answer.Summary) int { return cmp.Or(b.Rank-a.Rank, cmp.Compare(a.Case, b.Case)) })
	for i, c := range cases {
		if len(c.Value.Text) > maxValue && c.Value.Kind == record.Text {
			cases[i].Value = record.TextValue(fmt.Sprintf("%.*s…", maxValue/4, c.Value.Text))
		}
	}
	network := s.store.Identity.Network
	m := &message{number: number, changes: n.changes}
	m.id = fmt.Sprintf("msg_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%d\n%s", network, h.id(), number, pack(m.changes))))
	m.body, err = json.Marshal(answer.Escalation{
		Type: answer.EscalationType, Network: network, Hook: h.Name, Number: number,
		Text: fmt.Sprintf("Entente, %s: %d raised, %d closed, %d awaiting a decision.", network, n.raised, n.closed, n.open),
		Open: n.open, Raised: n.raised, Closed: n.closed,
		Cases: append([]answer.Summary{}, cases...), ClosedCases: n.closedIDs, Freshness: fresh,
	})
	return m, err
}

// post makes one attempt, signed as the Standard Webhooks specification says. It
// follows no redirect. With an error it returns how long the receiver asked for.
func post(ctx context.Context, transport http.RoundTripper, h hook, m *message) (retryAfter time.Duration, err error) {
	signer, err := standardwebhooks.NewWebhook(h.Secret)
	if err != nil {
		return 0, err
	}
	now := time.Now()
	signature, err := signer.Sign(m.id, now, m.body)
	if err != nil {
		return 0, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, h.URL, bytes.NewReader(m.body))
	if err != nil {
		return 0, err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("User-Agent", "entente")
	req.Header.Set(standardwebhooks.HeaderWebhookID, m.id)
	req.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	caller := http.Client{
		Transport: transport, Timeout: postTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	resp, err := caller.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return 0, failed.Err // the URL may hold a secret, and this is logged
	} else if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // none is no wait
		return time.Duration(seconds) * time.Second, fmt.Errorf("the receiver answered %d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	}
	return 0, nil
}
