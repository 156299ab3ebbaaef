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
	"entente/internal/query"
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
	draft     draft
	changes   []change
	delivered bool
}

// compose returns the account's next message.
func (s *Service) compose(ctx context.Context, h hook, a *account, n news) (*message, error) {
	facts, fresh, err := s.reader.Cases(ctx, query.CasesRequest{Open: n.describe, Closed: n.resolve, HomeOnly: h.HomeOnly})
	if err != nil {
		return nil, err
	}
	e := answer.Escalation{
		Type: answer.EscalationType, Network: s.store.Identity.Network, Hook: h.Name, Number: a.sent + 1,
		Open: n.open, Raised: n.raised, Closed: n.closed, Withheld: n.withheld,
		Cases: []answer.Summary{}, ClosedCases: n.closedIDs, Resolved: []answer.Resolution{}, Freshness: fresh,
	}
	harmless := map[bool]int{false: 1}
	slices.SortFunc(facts, func(a, b answer.Summary) int {
		return cmp.Or(b.Rank-a.Rank, harmless[a.Hazard]-harmless[b.Hazard], cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
	})
	said := pack(n.changes)
	for _, f := range facts {
		if len(f.Value.Text) > maxValue && f.Value.Kind == record.Text {
			f.Value = record.TextValue(fmt.Sprintf("%.*s…", maxValue/4, f.Value.Text))
		}
		id := f.CaseID()
		if said = fmt.Appendf(said, "%s %s %q", id, f.Status, f.Value); n.describe[id] {
			e.Cases = append(e.Cases, f)
		} else {
			e.Resolved = append(e.Resolved, answer.Resolution{Case: id.String(), Key: f.Key, Status: f.Status, Value: f.Value, Hazard: f.Hazard, HomeOnly: f.HomeOnly})
		}
	}
	e.Text = textOf(&e)
	digest := sha256.Sum256(said)
	m := &message{number: e.Number, draft: a.draft([16]byte(digest[:])), changes: n.changes}
	m.id = fmt.Sprintf("msg_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%d\n%d\n%x", e.Network, h.id(), m.number, m.draft.Round, digest)))
	m.body, err = json.Marshal(e)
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
		return waitAskedIn(resp.Header, now), fmt.Errorf("the receiver answered %d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	}
	return 0, nil
}

// waitAskedIn reads Retry-After (RFC 9110, section 10.2.3). A date is by the
// receiver's clock, if it shows that.
func waitAskedIn(header http.Header, now time.Time) time.Duration {
	if until, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		if theirs, err := http.ParseTime(header.Get("Date")); err == nil {
			now = theirs
		}
		return max(0, until.Sub(now))
	}
	seconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 16) // none is no wait
	return time.Duration(seconds) * time.Second
}
