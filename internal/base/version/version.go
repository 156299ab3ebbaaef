// Package version names the release that is running.
package version

import (
	"runtime/debug"
	"sync"
)

// String returns the version that Go stamped on the program: a release's tag, or else a name made from the
// commit. It is "(devel)" for a program that was built outside version control.
var String = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
