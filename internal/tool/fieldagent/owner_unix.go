//go:build unix

package fieldagent

import (
	"os"
	"syscall"
)

// returnFiles gives whoever enrolled the folder the files that root has made in it, or the service could not open them.
func (f *folder) returnFiles() {
	if os.Geteuid() != 0 {
		return
	}
	var owner syscall.Stat_t
	if syscall.Lstat(f.path(lockName), &owner) != nil || owner.Uid == 0 {
		return
	}
	for _, name := range []string{databaseName, spareName, membershipName, sendLockName, listenLockName} {
		var made syscall.Stat_t
		if syscall.Lstat(f.path(name), &made) == nil && made.Uid == 0 && made.Nlink == 1 {
			_ = os.Lchown(f.path(name), int(owner.Uid), int(owner.Gid)) // the service says so if it cannot open one
		}
	}
}
