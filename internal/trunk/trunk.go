// Package trunk carries a store's brief calls to another store over one lasting
// connection, which costs far less than an HTTP exchange for each. The connection
// is an upgraded HTTP one, and net/rpc matches answers to calls. Both ends keep
// the interfaces of net/http, so neither callers nor handlers can tell.
//
// A brief call is small, has one small answer, and ends soon by itself: its
// handler does not hear that the caller has given up. Headers are not carried.
package trunk

import "entente/internal/rpc"

const (
	path     = rpc.Version + "trunk"
	protocol = "entente-trunk"

	// maxBody is the largest request that goes by trunk, where it holds up those behind it.
	maxBody = 64 << 10
)

// A Request is one POST. It is exported only for net/rpc.
type Request struct {
	Path string
	Body []byte
}

// An Answer is a handler's response. It is exported only for net/rpc.
type Answer struct {
	Status int
	Body   []byte
}
