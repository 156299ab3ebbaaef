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
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/query"
)

const (
	postTimeout = 15 * time.Second
	// maxValue cuts a long text value, so that a receiver's limit on bodies is not met.
	maxValue = 200
)

// A message is sent as it is until it is delivered.
type message struct {
	number    uint64
	says      func(draft) any // gives its body
	losses    string          // the network's, when it was composed
	restricts string          // the kinds that were restricted before its facts were read
	id        string          // a digest, so that one id has one body
	body      []byte
	draft     draft
	changes   []change
	looked    time.Time
	delivered bool
	refused   string   // why some of its recipients have not got it
	deferred  []string // those of them who may yet
}

// compose returns the account's next message, to be sealed, or nil if the news has passed. There was none at the time quiet, unless that is zero.
func (s *Service) compose(ctx context.Context, h hook, a *account, n news, losses string, quiet time.Time) (*message, error) {
	head := answer.Notice{Network: s.store.Identity.Network, Hook: h.Name, Number: a.sent + 1, AfterLoss: !a.heard[losses]}
	m := &message{number: head.Number, losses: losses}
	if _, watches := h.watch(); watches {
		alert, earlier, err := s.alert(ctx, h, &n, head, quiet)
		if err != nil {
			return nil, err
		}
		m.draft = draft{Freshness: alert.Freshness, Earlier: earlier}
		m.says = func(d draft) any { alert.Freshness = d.Freshness; return withEarlier(*alert, d.Earlier) }
	} else {
		e, err := s.escalation(ctx, h, &n, head)
		if err != nil {
			return nil, err
		}
		m.draft, m.says = draft{Freshness: e.Freshness}, func(d draft) any { e.Freshness = d.Freshness; return e }
	}
	if len(n.changes) == 0 && a.heard[losses] {
		return nil, nil
	}
	if forPrograms := m.says; h.isForPeople() {
		about := s.lookUp(ctx, h, forPrograms(m.draft))
		m.says = func(d draft) any { return h.render(about.letterOf(forPrograms(d))) }
	}
	said, err := json.Marshal(m.says(draft{}))
	digest := sha256.Sum256(append(said, pack(n.changes)...))
	m.draft.Digest, m.draft.Made = [16]byte(digest[:]), time.Now().UnixMilli()
	m.draft, m.changes = a.draft(m.draft), n.changes
	return m, err
}

// escalation describes the news of the queue, and amends it by what it finds.
func (s *Service) escalation(ctx context.Context, h hook, n *news, head answer.Notice) (*answer.Escalation, error) {
	facts, fresh, err := s.reader.Cases(ctx, query.CasesRequest{Open: n.describe, Closed: n.resolve, HomeOnly: h.HomeOnly})
	if err != nil {
		return nil, err
	}
	n.describedAs(facts)
	head.Type = answer.EscalationType
	e := &answer.Escalation{Notice: n.counted(head), Cases: []answer.Summary{}, ClosedCases: n.closedIDs, Resolved: []answer.Resolution{}, Freshness: fresh}
	harmless := map[bool]int{false: 1}
	slices.SortFunc(facts, func(a, b answer.Summary) int {
		return cmp.Or(b.Rank-a.Rank, harmless[a.Hazard]-harmless[b.Hazard], cmp.Compare(a.Thing, b.Thing), cmp.Compare(a.Attribute, b.Attribute))
	})
	for _, f := range facts {
		f = asSent(f)
		if id := f.CaseID(); n.describe[id] {
			e.Cases = append(e.Cases, f)
		} else {
			e.Resolved = append(e.Resolved, answer.Resolution{
				Case: id.String(), Key: f.Key, Status: f.Status, Value: f.Value, Hazard: f.Hazard, Overdue: f.Overdue, Partial: f.Partial, HomeOnly: f.HomeOnly, FromSummary: f.FromSummary,
			})
		}
	}
	e.Text = textOf(e)
	return e, nil
}

func (n *news) counted(head answer.Notice) answer.Notice {
	head.Open, head.Raised, head.Closed, head.Withheld = n.open, n.raised, n.closed, n.withheld
	return head
}

func shortened(v record.Value) record.Value {
	if len(v.Text) > maxValue && v.Kind == record.Text {
		return record.TextValue(fmt.Sprintf("%.*s…", maxValue/4, v.Text))
	}
	return v
}

// seal gives a message its body and id, which are those of any store that had the same news first.
func (m *message) seal(a *account) (err error) {
	m.body, err = json.Marshal(m.says(a.first(m.draft)))
	m.id = fmt.Sprintf("msg_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s\n%s\n%d\n%x\n%s", a.hook, m.losses, m.draft.Round, m.draft.Digest, m.body)))
	return err
}

var errTooLarge = errors.New("the receiver answered 413 Request Entity Too Large")

// post makes one attempt, signed as the Standard Webhooks specification says. It
// follows no redirect. With an error it returns how long the receiver asked for.
func post(ctx context.Context, transport http.RoundTripper, h hook, m *message) (retryAfter time.Duration, err error) {
	now := time.Now()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, cmp.Or(h.SMTP, h.URL), bytes.NewReader(m.body))
	if err == nil && h.Secret != "" {
		err = sign(req, h.Secret, m, now)
	}
	if err != nil {
		return 0, err
	}
	req.Close = true // a retry must not wait on the connection that may have swallowed the last attempt
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("User-Agent", "entente")
	req.Header.Set(standardwebhooks.HeaderWebhookID, m.id)
	caller := http.Client{
		Transport: transport, Timeout: postTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if h.mails() { // each step of its dialogue has a limit
		caller.Timeout, req.Header[deferredHeader] = 0, m.deferred
	}
	resp, err := caller.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return 0, failed.Err // the URL may hold a secret, and this is logged
	} else if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusRequestEntityTooLarge {
		return waitAskedIn(resp.Header, now), errTooLarge
	} else if resp.StatusCode/100 != 2 {
		return waitAskedIn(resp.Header, now), fmt.Errorf("the receiver answered %d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	} else if h.mails() {
		m.refused, m.deferred = strings.Join(resp.Header.Values(refusedHeader), "; "), resp.Header.Values(deferredHeader)
	}
	return 0, nil
}

func sign(req *http.Request, secret string, m *message, now time.Time) error {
	signer, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		return err
	}
	signature, err := signer.Sign(m.id, now, m.body)
	req.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return err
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

// asSent returns a fact as a message has it. A hazard stands whether or not it is overdue, which a restart can change, and that is no news.
func asSent(f answer.Summary) answer.Summary {
	f.Value, f.Overdue = shortened(f.Value), f.Overdue && !f.Hazard
	return f
}
