package rpc

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// Version starts the path of every call. No node speaks any but its own.
const Version = "/4/"

// ErrVersion means that the node called runs another release. It is of no more
// use than one that is down, so this is not an answer as Answered counts them.
var ErrVersion = errors.New("the two nodes run different releases; upgrade all the nodes of a network together")

// RefuseOtherVersions has mux answer plainly every call that it lacks, and tells met who made it.
func RefuseOtherVersions(mux *http.ServeMux, met func(Peer)) {
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, Version) {
			met(Caller(r.Context()))
		}
		http.Error(w, fmt.Sprintf("this node takes calls under %s and has no %.64q: %v", Version, r.URL.Path, ErrVersion), http.StatusNotFound)
	})
}
