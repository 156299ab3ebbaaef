package enrolment

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/mvregister"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/store"
)

const (
	codePrefix      = store.PrivatePrefix + "code/"
	holderAttribute = "holder 1"
	// issueAttribute is of a name's own thing. Its values are issues, in JSON.
	issueAttribute = "issue 1"

	// codeLife is how long after its issue a code can be redeemed, by the network's time.
	codeLife = 30 * 24 * time.Hour
)

// ErrNoCode means that this network never issued a code.
var ErrNoCode = errors.New("code: was not issued by this network; check for a typing mistake")

// ErrExpired means that a code was not redeemed in time.
var ErrExpired = errors.New("code: has expired; ask for a new one")

var errBeforeLoss = fmt.Errorf("%w, since the network has lost data and cannot tell whether this one was used", ErrExpired)

// newCode returns 80 random bits as four groups of four letters and digits.
func newCode() string {
	s := rand.Text()
	return s[:4] + "-" + s[4:8] + "-" + s[8:12] + "-" + s[12:16]
}

// Codes have no 0, 1 or 8, so those are a person's reading of O, I and B.
var typed = strings.NewReplacer("-", "", " ", "", "0", "O", "1", "I", "8", "B")

// Only digests of codes and secrets are stored, so a disk or backup gives none away.
func digest(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }

func codeThing(code string) string { return codePrefix + digest(typed.Replace(strings.ToUpper(code))) }

// An issue makes a code its name's present one.
type issue struct {
	mvregister.Edit
	Code string `json:"code"` // its thing
	// Era and MS are the latest that it can have been issued. Earlier releases gave no time.
	Era record.Era `json:"era,omitempty"`
	MS  int64      `json:"ms,omitempty"`
	// Nor did they give these.
	Version ordering.Version `json:"version,omitempty"`
	Loss    string           `json:"loss,omitempty"` // the last before it
}

func issuesOf(entries []entry) (issues []issue) {
	for _, value := range standing(entries, issueAttribute) {
		var i issue
		if json.Unmarshal([]byte(value), &i) == nil {
			issues = append(issues, i)
		}
	}
	return issues
}

// present returns the issues that stand, less those of a request that was made before another, and unaware of it.
func present(issues []issue) []issue {
	standing := mvregister.Standing(issues)
	return slices.DeleteFunc(slices.Clone(standing), func(i issue) bool {
		return slices.ContainsFunc(standing, func(later issue) bool { return later.Nonce != i.Nonce && later.Version > i.Version })
	})
}

// nextIssue returns the place of a request among a name's issues, and the highest version that it replaces. One that comes again keeps its place, however late it is.
func nextIssue(change *ordering.Change, nonce string, issues []issue) (next issue, replaced ordering.Version) {
	for _, i := range issues {
		if i.Nonce == nonce {
			return issue{Edit: i.Edit, Version: i.Version}, 0
		}
		replaced = max(replaced, i.Version)
	}
	next = issue{Edit: mvregister.Replace(mvregister.Standing(issues)), Version: change.Above(replaced)}
	next.Nonce = nonce
	return next, replaced
}

// Issue returns a new one-time code for each enrolment, and voids its name's older
// ones. Calls with the same request, unless it is empty, void none of each other's:
// a client that tries two stores cannot know which will finish last.
func (r *Roster) Issue(ctx context.Context, all []trust.Claims, request string) ([]string, error) {
	codes, things := make([]string, len(all)), make([]string, len(all))
	for i, c := range all {
		codes[i], things[i] = newCode(), sourcePrefix+c.Name
	}
	change, err := ordering.Begin(ctx, r.store)
	if err != nil {
		return nil, fmt.Errorf("issue codes: %w", err)
	}
	held, err := r.read(ctx, things...)
	if err != nil {
		return nil, fmt.Errorf("issue codes: %w", err)
	}
	now, err := r.store.Keeper.Now(ctx)
	if err != nil {
		return nil, fmt.Errorf("issue codes: %w", err)
	}
	nonce := rand.Text()
	if request != "" {
		nonce = digest(request)[:len(nonce)]
	}
	var entries []entry
	var last ordering.Version
	loss := ordering.LastLoss(r.store.Board.State())
	for i, c := range all {
		next, replaced := nextIssue(change, nonce, issuesOf(held[things[i]]))
		next.Code, next.Era, next.MS, next.Loss = codeThing(codes[i]), now.Era, now.Latest, loss
		last = max(last, replaced)
		value, _ := json.Marshal(next) // it holds only text
		entries = append(entries, entry{key: key{next.Code, standingAttribute}, Value: standingOf(c)}, entry{key: key{things[i], issueAttribute}, Value: string(value)})
	}
	if err := change.MayReplace(ctx, last); err != nil {
		return nil, err
	}
	if err := r.write(ctx, entries); err != nil {
		return nil, fmt.Errorf("issue codes: %w", err)
	}
	return codes, nil
}

// currentIssue returns a code's issue, unless a newer code has voided it or somebody has enrolled over it.
// The first release recorded no issues, so its codes last until the name has one.
func (r *Roster) currentIssue(ctx context.Context, c trust.Claims, code string) (_ issue, current bool, _ error) {
	held, err := r.read(ctx, sourcePrefix+c.Name)
	entries := held[sourcePrefix+c.Name]
	if !slices.Contains(standing(entries, standingAttribute), standingOf(c)) {
		return issue{}, false, err
	}
	issues := issuesOf(entries)
	for _, i := range present(issues) {
		if i.Code == code {
			return i, true, err
		}
	}
	return issue{}, len(issues) == 0, err
}

// unlessExpired counts only the time that is proven to have passed, and so none while every store was off.
// A loss ends every code, since it may have taken the record of its use or its cancelling.
func (r *Roster) unlessExpired(ctx context.Context, i issue) error {
	if i.Loss != ordering.LastLoss(r.store.Board.State()) {
		return errBeforeLoss
	}
	if i.Era == 0 {
		return nil
	}
	now, err := r.store.Keeper.Now(ctx)
	if err != nil {
		return fmt.Errorf("redeem code: %w", err)
	}
	key := func(era record.Era) timeline.EraKey { return timeline.EraKey{Network: r.teller.Network, Era: era} }
	if reached, related := r.store.Keeper.Order().Floor(key(now.Era), now.Earliest, key(i.Era)); related && reached-i.MS > codeLife.Milliseconds() {
		return ErrExpired
	}
	return nil
}

// Redeem gives a code to the first holder of a secret who asks, and to nobody
// else afterwards. It returns the enrolment that the code stands for.
func (r *Roster) Redeem(ctx context.Context, code, secret string) (none trust.Claims, _ error) {
	thing := codeThing(code)
	held, err := r.read(ctx, thing)
	if err != nil {
		return none, fmt.Errorf("redeem code: %w", err)
	}
	issued := standing(held[thing], standingAttribute)
	if len(issued) == 0 {
		return none, ErrNoCode
	}
	c := claimsOf(issued[0])
	made, current, err := r.currentIssue(ctx, c, thing)
	if err != nil {
		return none, fmt.Errorf("redeem code: %w", err)
	}
	if !current {
		return none, fmt.Errorf("code: its place is %w by a newer code or enrolment of the same name; ask for the newest code", ErrTaken)
	}
	// Its holder may ask again at any time, since the answer may have been lost.
	if !slices.Contains(standing(held[thing], holderAttribute), digest(secret)) {
		if err := r.unlessExpired(ctx, made); err != nil {
			return none, err
		}
	}
	rivals, err := r.claim(ctx, []entry{{key: key{thing, holderAttribute}, Value: digest(secret)}}, false)
	if err != nil {
		return none, fmt.Errorf("redeem code: %w", err)
	}
	if rivals[0] != "" {
		return none, fmt.Errorf("code: is %w by another device; ask for a new one", ErrTaken)
	}
	return c, nil
}
