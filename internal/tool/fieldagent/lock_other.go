//go:build !unix

package fieldagent

import "os"

// releaseLock is not needed where closing a file ends its lock.
func releaseLock(*os.File) {}
