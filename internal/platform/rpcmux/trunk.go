// Package rpcmux carries a store's brief calls to another store over one lasting
// connection, which costs far less than an HTTP exchange for each. The connection
// is an upgraded HTTP one, and net/rpc matches answers to calls. A call is served by
// the same http.Handler as any other, so neither callers nor handlers can tell.
//
// A brief call is small as a rule, and so is its answer. Headers are not carried.
package rpcmux

import (
	"context"

	"example.org/entente/internal/platform/rpc"
)

const (
	path     = rpc.Version + "trunk"
	protocol = "entente-trunk"

	// maxRequest and maxAnswer are the largest that go by trunk, where they hold up those
	// behind them. A call with a larger answer is made again by HTTP.
	maxRequest, maxAnswer = 64 << 10, 256 << 10
)

// A Request is one call. It is exported only for net/rpc.
type Request struct {
	seq   uint64          // its number, once it has been sent
	ctx   context.Context // once it has arrived; it ends if the caller gives up
	name  string
	parts [][]byte // one, once it has arrived
}
