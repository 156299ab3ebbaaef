// Package route is a store's view of its own network's gateways: which are
// alive, and which of them have a link to which other network.
package route

import (
	"time"

	"example.org/entente/internal/platform/rpc"
)

// The states of a link.
const (
	Up     = "up"
	Down   = "down"
	Paused = "paused" // by either network's operator
)

// Links maps partner networks to the state of one gateway's link. It omits one that is down,
// unless it has a fault that only an operator can mend. That is then said in place of the state.
type Links map[string]string

// CopyOf returns the key that Links has, beside the partners' names, while a second site of one keeps dialling.
func CopyOf(partner string) string { return "copy of " + partner }

// CopyLinger is how long that key outlasts a dial.
const CopyLinger = 10 * time.Second

// Watch asks a gateway for its links. The answer comes as soon as they differ
// from the ones sent, and otherwise after Hold. Stores ask without a break, so
// the same call tells each end that the other is alive.
const Watch rpc.Method[Links, Links] = "watch"

// RoundTrip asks a gateway for the least round trip of its links to a partner. It is 0 until one has been timed.
const RoundTrip rpc.Method[string, time.Duration] = "round-trip"

const (
	// Hold is the longest that a gateway keeps a Watch waiting.
	Hold = 750 * time.Millisecond
	// Patience is the gap between Watch calls after which each end takes the other for dead.
	Patience = 3 * Hold
)

// Prefix starts the path of a call that a gateway is to forward. The partner
// network and its store follow, then the call's own path.
const Prefix = "/to/"

// The calls that a gateway ranks: on a link, each one's answers give way to those of the one before.
const (
	LiveCall    = "store/watch"
	UrgentCall  = "store/fetch-urgent"
	SummaryCall = "store/fetch-summary"
	BacklogCall = "store/fetch"
)

// Fetches are the calls that bring a backlog, most pressing first.
var Fetches = [...]string{UrgentCall, SummaryCall, BacklogCall}

// AnyStore stands in a path for whichever of the partner's stores is alive.
const AnyStore = "*"

// CallerHeader names the partner network on a call that a gateway hands to its
// own store. A store gives every call that has it to its partner mux.
const CallerHeader = "Entente-Partner"
