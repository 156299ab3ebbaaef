//go:build unix

package fieldagent

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootLeavesTheServicesFilesItsOwn(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const service = 65534
	dir := newStore(t).enrol(t)
	must(t, os.Remove(filepath.Join(dir, spareName)))
	for _, name := range []string{databaseName, lockName, membershipName} {
		must(t, os.Chown(filepath.Join(dir, name), service, service))
	}
	a := mustOpen(t, dir)
	must(t, accept(a, "bridge/1"))
	spoilCopies(t, dir, "bridge/1", databaseName)
	must(t, a.Send(t.Context()))
	for _, name := range []string{databaseName, spareName, sendLockName} {
		var file syscall.Stat_t
		if must(t, syscall.Stat(filepath.Join(dir, name), &file)); file.Uid != service {
			t.Errorf("%s belongs to user %d", name, file.Uid)
		}
	}
}
