package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
)

// A Carrier is a transport that makes some calls more cheaply than by an HTTP exchange each.
type Carrier interface {
	http.RoundTripper
	// Carry sends the parts of a request to a method of a node. It returns ErrNotCarried for one that is to go by HTTP.
	Carry(ctx context.Context, to Endpoint, name string, request [][]byte) (*Answer, error)
}

// ErrNotCarried means that a call is not one for a Carrier.
var ErrNotCarried = errors.New("the call is to go by HTTP")

// A Request is the body of a call that a Carrier has brought whole.
type Request struct {
	bytes.Reader
	bytes []byte
}

// NewRequest returns a body that is decoded without a copy.
func NewRequest(b []byte) *Request { return &Request{*bytes.NewReader(b), b} }

// Close implements io.Closer.
func (*Request) Close() error { return nil }

// An Answer is a response without headers. At the serving end of a Carrier, it is the handler's http.ResponseWriter.
type Answer struct {
	Status int
	Body   []byte
}

// Header returns headers that go nowhere.
func (a *Answer) Header() http.Header { return http.Header{} }

// WriteHeader implements http.ResponseWriter.
func (a *Answer) WriteHeader(status int) { a.Status = status }

func (a *Answer) Write(b []byte) (int, error) {
	a.Body = append(a.Body, b...)
	return len(b), nil
}

// read decodes the answer, or returns the error that it stands for.
func (a *Answer) read(into any) error {
	if a.Status != http.StatusOK {
		return ReadError(&http.Response{StatusCode: a.Status, Body: io.NopCloser(bytes.NewReader(a.Body))})
	}
	return decode(a.Body, into)
}
