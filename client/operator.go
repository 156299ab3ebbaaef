package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"example.org/entente/internal/format/apitypes"
)

// MaxEnrolments is the most enrolments that one request may hold.
const MaxEnrolments = apitypes.MaxEnrolments

// An Enrolment is a source or reader, and the standing that its network gives it.
type Enrolment = apitypes.Enrolment

// Enrolling is a request to enrol one.
type Enrolling = apitypes.Enrolling

// Enrolments is a request to enrol many at once.
type Enrolments = apitypes.Enrolments

// Enrolled is the answer to one enrolment: a token or an error.
type Enrolled = apitypes.Enrolled

// EnrolledList is the answer to Enrolments.
type EnrolledList = apitypes.EnrolledList

// Enrol enrols a source or reader, and returns its token. Enrolling the same name
// with the same standing again returns a token again, unless it is an officer's.
func (c *Client) Enrol(ctx context.Context, e Enrolment) (token string, err error) {
	enrolled, err := post[Enrolled](ctx, c, "/v1/sources", Enrolling{Enrolment: e, Request: rand.Text()})
	if err != nil {
		return "", err
	}
	return enrolled.Token, nil
}

// EnrolEach enrols any number, and returns a token or an error for each.
func (c *Client) EnrolEach(ctx context.Context, all []Enrolment) (results []Enrolled, err error) {
	for some := range slices.Chunk(all, MaxEnrolments) {
		list, err := post[EnrolledList](ctx, c, "/v1/sources/bulk", Enrolments{Sources: some, Request: rand.Text()})
		if err != nil {
			return results, err
		}
		results = append(results, list.Results...)
	}
	return results, nil
}

// EnrolAll is EnrolEach for a caller that needs every token.
func (c *Client) EnrolAll(ctx context.Context, all []Enrolment) (tokens []string, err error) {
	results, err := c.EnrolEach(ctx, all)
	if err != nil {
		return nil, err
	}
	for _, r := range results {
		if r.Error != "" {
			return nil, fmt.Errorf("enrol %q: %s", r.Name, r.Error)
		}
		tokens = append(tokens, r.Token)
	}
	return tokens, nil
}

// A Source is an enrolment as the network holds it.
type Source = apitypes.Source

// A SourcePage is some of a network's sources, in order of name.
type SourcePage = apitypes.SourcePage

// Sources returns every source and reader that the network has enrolled.
func (c *Client) Sources(ctx context.Context) (all []Source, err error) {
	for after := ""; ; {
		page, err := get[SourcePage](ctx, c, "/v1/sources", url.Values{"after": {after}, "limit": {"10000"}})
		if err != nil {
			return nil, err
		}
		if all, after = append(all, page.Sources...), page.Next; after == "" {
			return all, nil
		}
	}
}

// A Revocation names the source or reader to revoke.
type Revocation = apitypes.Revocation

// Revoke refuses a name's tokens for good, and takes the weight from its reports.
func (c *Client) Revoke(ctx context.Context, name string) error {
	_, err := c.RevokeAs(ctx, Revocation{Name: name})
	return err
}

// RevokeAs is Revoke, with every field of the request, and the name as it then stands.
func (c *Client) RevokeAs(ctx context.Context, r Revocation) (*Source, error) {
	return post[Source](ctx, c, "/v1/revocations", r)
}

// A Retirement names the source or reader to retire.
type Retirement = apitypes.Retirement

// Retire refuses a name's tokens for good. What it has reported keeps its weight.
func (c *Client) Retire(ctx context.Context, name string) (*Source, error) {
	return post[Source](ctx, c, "/v1/retirements", Retirement{Name: name})
}

// Accounts is what each other network uses of one store.
type Accounts = apitypes.Accounts

// An Account is what one network uses, and its limits.
type Account = apitypes.Account

// An Amount is one side of an Account.
type Amount = apitypes.Amount

// Accounts returns those of whichever store answers.
func (c *Client) Accounts(ctx context.Context) (*Accounts, error) {
	return get[Accounts](ctx, c, "/v1/accounts", nil)
}

// Documents are signed governance documents: credentials, maps, treaties and the like.
type Documents = apitypes.Documents

// Published is the answer to Documents.
type Published = apitypes.Published

// Publish hands documents to the network, and returns once they are durable.
func (c *Client) Publish(ctx context.Context, documents ...[]byte) error {
	_, err := post[Published](ctx, c, "/v1/documents", Documents{Documents: documents})
	return err
}

// Documents returns every document that was published before the call, or with Stale those that one store holds.
func (c *Client) Documents(ctx context.Context, options ...ReadOption) ([][]byte, error) {
	d, err := get[Documents](ctx, c, "/v1/documents", query(options))
	if err != nil {
		return nil, err
	}
	return d.Documents, nil
}

// Stores is where a network's stores take calls.
type Stores = apitypes.Stores

// Stores returns the network's name and its stores' URLs.
func (c *Client) Stores(ctx context.Context) (*Stores, error) {
	return get[Stores](ctx, c, "/v1/stores", nil)
}

// Discover adds the network's other stores to those that c, and every client made
// from it, spreads its calls over, and returns them. It never moves from https to http.
func (c *Client) Discover(ctx context.Context) ([]string, error) {
	stores, err := c.Stores(ctx)
	if err != nil {
		return nil, err
	}
	scheme := (*c.stores.Load())[0].url.Scheme + "://"
	urls := slices.DeleteFunc(stores.URLs, func(u string) bool { return !strings.HasPrefix(u, scheme) })
	return urls, c.learn(urls)
}

// A Member is the holder of a token.
type Member = apitypes.Member

// Me returns what the network takes the client's token to be.
func (c *Client) Me(ctx context.Context) (*Member, error) { return get[Member](ctx, c, "/v1/me", nil) }

// A Code is the answer to one enrolment by code: a one-time code or an error.
type Code = apitypes.Code

// Codes is the answer to Enrolments, when devices are to fetch their own tokens.
type Codes = apitypes.Codes

// Codes enrols any number, and returns a one-time code or an error for each.
// Each code voids the older ones of its name.
func (c *Client) Codes(ctx context.Context, all []Enrolment) (results []Code, err error) {
	for some := range slices.Chunk(all, MaxEnrolments) {
		list, err := change[Codes](ctx, c, "/v1/codes", Enrolments{Sources: some, Request: rand.Text()})
		if err != nil {
			return results, err
		}
		results = append(results, list.Results...)
	}
	return results, nil
}

// A Redemption trades a one-time code for a token.
type Redemption = apitypes.Redemption

// Redeem uses up a code. The client needs no token.
func (c *Client) Redeem(ctx context.Context, r Redemption) (*Enrolled, error) {
	return post[Enrolled](ctx, c, "/v1/codes/redeem", r)
}
