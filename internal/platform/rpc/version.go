package rpc

import "errors"

// Version starts the path of every call. It stays as it is from release 0.5.0 on, since cluster versions say which calls nodes make.
const Version = "/6/"

// ErrVersion means that the node called cannot work with this one. It is of no more
// use than one that is down, so this is not an answer as Answered counts them.
var ErrVersion = errors.New("the two nodes run different releases, which cannot work together; see 'entente upgrade status'")
