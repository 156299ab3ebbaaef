package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
)

// A rehearsal has the real network's keys, and its maps and backups name real nodes and real receivers of webhooks.
// So its nodes mark every call with the rehearsal's name, and a call is answered only if both ends are of the same rehearsal, or neither is of any.
// A node goes on naming a rehearsal that a takeover has ended, so that it can tell those of its peers that have yet to hear.
const (
	markStands = "rehearses="
	markEnded  = "rehearsed="
)

var (
	errRehearsal  = errors.New("this is a rehearsal, which sends nothing to the outside")
	errLeftBehind = errors.New("this gateway was not moved with the stores, so it is not called until they have run whole or have taken over")
)

// A fence keeps a node on its own side of any rehearsal, and marks its calls with its versions.
type fence struct {
	self  *trust.Identity
	state func() *metadata.State
	last  atomic.Pointer[side]
}

// A side is what a fence derives from one State.
type side struct {
	state      *metadata.State
	rehearsal  string // the last, or "" if there has been none
	rehearses  bool
	versions   versions
	mark       string   // of its calls
	leftBehind []string // the addresses that are not to be called
}

func (f *fence) side() *side {
	state, s := f.state(), f.last.Load()
	if s == nil || s.state != state {
		s = &side{state: state, rehearsal: metadata.LastRehearsal(state), rehearses: state.Rehearses(), versions: versionsAt(state)}
		s.mark = s.versions.mark() + s.rehearsalMark()
		if !s.rehearses {
			s.leftBehind = metadata.GatewaysLeftBehind(state, f.self.Node)
		}
		f.last.Store(s)
	}
	return s
}

func (s *side) rehearsalMark() string {
	if s.rehearsal == "" {
		return ""
	} else if s.rehearses {
		return markStands + s.rehearsal
	}
	return markEnded + s.rehearsal
}

// admits reports whether to answer a caller with a mark. A gateway is never told of a rehearsal by a call: it has no disk, so it cannot know that its site has run.
func (f *fence) admits(mark string) bool {
	s := f.side()
	_, mark = cutVersions(mark)
	theirs, rehearses := strings.CutPrefix(mark, markStands)
	switch {
	case !rehearses && !s.rehearses:
		return true
	case strings.TrimPrefix(theirs, markEnded) == s.rehearsal:
		return true
	}
	return !s.rehearses && f.self.Role == trust.RoleStore && metadata.MayBeACopy(s.state)
}

// home returns the transport to the nodes of the same network.
func (f *fence) home(under http.RoundTripper) http.RoundTripper { return homeward{f, under} }

type homeward struct {
	fence *fence
	under http.RoundTripper
}

func (h homeward) RoundTrip(r *http.Request) (*http.Response, error) {
	s := h.fence.side()
	if slices.Contains(s.leftBehind, r.URL.Host) {
		return refuse(r, errLeftBehind)
	} else if s.mark != "" {
		r = rpc.Mark(r, s.mark)
	}
	return h.under.RoundTrip(r)
}

// Carry implements rpc.Carrier.
func (h homeward) Carry(ctx context.Context, to rpc.Endpoint, name string, request [][]byte) (*rpc.Answer, error) {
	s := h.fence.side()
	carrier, carries := h.under.(rpc.Carrier)
	if !carries || len(s.leftBehind) > 0 {
		return nil, rpc.ErrNotCarried
	} else if s.mark != "" {
		to = to.Marked(s.mark)
	}
	return carrier.Carry(ctx, to, name, request)
}

// outside returns the transport to the receivers of webhooks, or nil if there is none.
func (f *fence) outside(under http.RoundTripper) http.RoundTripper {
	if under == nil {
		return nil
	}
	return outward{f, under}
}

type outward struct {
	fence *fence
	under http.RoundTripper
}

// RoundTrip also sends nothing for a rebuilt site that has yet to be told what it is.
func (o outward) RoundTrip(r *http.Request) (*http.Response, error) {
	if s := o.fence.side(); s.rehearses {
		return refuse(r, errRehearsal)
	} else if s.state.AwaitsTakeover() {
		return refuse(r, metadata.ErrRebuilt)
	}
	return o.under.RoundTrip(r)
}

// refuse closes a request's body, as a transport must.
func refuse(r *http.Request, why error) (*http.Response, error) {
	if r.Body != nil {
		_ = r.Body.Close() // the refusal is the error that matters
	}
	return nil, why
}
