package rpc

import (
	"context"
	"errors"
	"net/http"
	"strings"
)

const (
	// toHeader names the node for which a call is meant. The caller's mark, if it has one, follows markSign.
	toHeader = "Entente-To"
	markSign = ";"
)

// ErrMisdirected means that a node's address leads to another node. The one that
// was meant has not been reached, so this is not an answer as Answered counts them.
var ErrMisdirected = errors.New("its address leads to another node")

// At returns the endpoint of a home node. With no name, any node at the address may answer.
func At(transport http.RoundTripper, name, address string) Endpoint {
	return Endpoint{Transport: transport, URL: "https://" + address, Node: name}
}

// Address marks a request as meant for the endpoint's node.
func (e Endpoint) Address(r *http.Request) {
	if e.Node != "" {
		r.Header.Set(toHeader, e.Node)
	}
}

// Marked returns an endpoint whose calls carry a mark. A node that knows of no marks takes such a call to be for another node.
func (e Endpoint) Marked(mark string) Endpoint {
	e.Node += markSign + mark
	return e
}

// Mark returns a copy of a request that carries a mark.
func Mark(r *http.Request, mark string) *http.Request {
	marked := r.Clone(r.Context())
	Endpoint{Node: r.Header.Get(toHeader)}.Marked(mark).Address(marked)
	return marked
}

type markKey struct{}

// MarkOf returns the mark of a call that has passed OnlyFor, or "" if it has none.
func MarkOf(r *http.Request) string {
	mark, _ := r.Context().Value(markKey{}).(string)
	return mark
}

// OnlyFor refuses the calls that are meant for any node but the one named. A process that answered under two names would count twice
// toward a majority. It also refuses a caller unless admits takes its mark, which is "" if it has none. A call on a trunk has the mark of the trunk's opening.
func OnlyFor(name string, admits func(mark string) bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		to, mark, marked := strings.Cut(r.Header.Get(toHeader), markSign)
		if marked {
			r = r.WithContext(context.WithValue(r.Context(), markKey{}, mark))
		} else {
			mark = MarkOf(r)
		}
		if to != "" && to != name || !admits(mark) {
			// The address may lead to the right node by the next connection.
			w.Header().Set("Connection", "close")
			http.Error(w, "this is "+name, http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}
