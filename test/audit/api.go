package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// api makes calls to one network's stores.
type api struct {
	network
	name string
	http *http.Client

	mu    sync.Mutex
	codes []Code
}

func newAPI(name string, n network) (*api, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 32}
	if n.CA != "" {
		pem, err := os.ReadFile(n.CA)
		if err != nil {
			return nil, fmt.Errorf("read the ca of %s: %w", name, err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("the ca of %s holds no certificate", name)
		}
	}
	return &api{network: n, name: name, http: &http.Client{Transport: transport}}, nil
}

// A reply is a whole HTTP response.
type reply struct {
	code   int
	header http.Header
	body   []byte
}

func (r reply) failure() error {
	if r.code/100 != 2 {
		return fmt.Errorf("status %d: %s", r.code, bytes.TrimSpace(r.body))
	}
	return nil
}

// decode reads the body into v, unless that is nil.
func (r reply) decode(v any) error {
	if err := r.failure(); err != nil || v == nil {
		return err
	}
	return json.Unmarshal(r.body, v)
}

// call makes a GET, or a POST of JSON if there is a body.
func (a *api) call(ctx context.Context, limit time.Duration, address, token, body string) (reply, error) {
	return a.send(ctx, limit, address, token, "application/json", body)
}

func (a *api) send(ctx context.Context, limit time.Duration, address, token, contentType, body string) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	req.Header.Set("Content-Type", contentType)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := a.http.Do(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	a.count(req.URL.Path, resp.StatusCode, b)
	return reply{resp.StatusCode, resp.Header, b}, err
}

func (a *api) count(path string, status int, body []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.codes, func(c Code) bool { return c.Path == path && c.Status == status })
	if i < 0 {
		i, a.codes = len(a.codes), append(a.codes, Code{Path: path, Status: status})
	}
	if a.codes[i].Times++; status/100 != 2 {
		a.codes[i].Example = string(body)
	}
}

func (a *api) json(ctx context.Context, limit time.Duration, address, token, body string, answer any) error {
	r, err := a.call(ctx, limit, address, token, body)
	if err != nil {
		return err
	}
	return r.decode(answer)
}

// administer posts as the operator to each store in turn, until one answers.
func (a *api) administer(ctx context.Context, limit time.Duration, path string, body, answer any) error {
	var err error
	tries := 0
	await(ctx, limit, func() bool {
		tries++
		err = a.json(ctx, readLimit, a.URLs[tries%len(a.URLs)]+path, a.Operator, text(body), answer)
		return err == nil
	})
	return err
}

// enrol returns a source's token.
func (a *api) enrol(ctx context.Context, limit time.Duration, t Teller) (string, error) {
	body := map[string]string{"name": t.Source, "authority": t.Authority, "level": t.Level}
	var answer struct{ Token string }
	if err := a.administer(ctx, limit, "/v1/sources", body, &answer); err != nil {
		return "", fmt.Errorf("enrol %s in %s: %w", t.Source, a.name, err)
	}
	return answer.Token, nil
}

// read makes a read, following a list to its last page. Among others' data, a
// history keeps only the rows of sources whose names have the tag.
func (a *api) read(ctx context.Context, limit time.Duration, r *Read, tag string, alone bool) error {
	query := url.Values{}
	if r.MayBeStale {
		query.Set("stale", "true")
	}
	if r.Thing != "" {
		query.Set("thing", r.Thing)
		query.Set("exact_names", "true")
	}
	if r.Kind == fact {
		query.Set("attribute", r.Attribute)
	}
	if r.Kind == fact || r.Kind == queue {
		query.Set("limit", "1000")
	}
	for {
		got, err := a.call(ctx, limit, r.Store+"/v1/"+r.Kind+"?"+query.Encode(), a.Operator, "")
		switch {
		case err != nil:
			return err
		case r.Kind == history && got.code == http.StatusOK:
			return r.decodeHistory(got, tag, alone)
		case r.Kind == fact && got.code == http.StatusNotFound:
			return json.Unmarshal(got.body, &r.Answer)
		}
		before := r.Answer.Facts
		r.Answer = Answer{}
		if r.Kind == status { // whose "facts" is a count
			return got.decode(&struct {
				*Answer
				Facts int `json:"facts"`
			}{Answer: &r.Answer})
		}
		if err := got.decode(&r.Answer); err != nil {
			return err
		}
		r.Answer.Facts = append(before, r.Answer.Facts...)
		if r.Kind != queue || r.Answer.Next == "" {
			return nil
		}
		query.Set("cursor", r.Answer.Next)
	}
}

func (r *Read) decodeHistory(got reply, tag string, alone bool) error {
	answer := &r.Answer
	if err := json.Unmarshal([]byte(got.header.Get("Entente-Freshness")), answer); err != nil {
		return fmt.Errorf("read Entente-Freshness: %w", err)
	}
	for line := range bytes.Lines(got.body) {
		var row Row
		if err := json.Unmarshal(line, &row); err != nil {
			return err
		}
		switch ours := strings.Contains(row.Source, tag); {
		case ours && row.bulk() && r.Thing == "":
			answer.tally(tag, row)
		case ours || alone:
			answer.Rows = append(answer.Rows, row)
		}
	}
	return nil
}
