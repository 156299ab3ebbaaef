package rpc

import (
	"errors"
	"net/http"
)

// toHeader names the node for which a call is meant.
const toHeader = "Entente-To"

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

// OnlyFor refuses the calls that are meant for any node but the one named. A process that
// answered under two names would count twice toward a majority.
func OnlyFor(name string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := r.Header.Get(toHeader); to != "" && to != name {
			// The address may lead to the right node by the next connection.
			w.Header().Set("Connection", "close")
			http.Error(w, "this is "+name, http.StatusMisdirectedRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}
