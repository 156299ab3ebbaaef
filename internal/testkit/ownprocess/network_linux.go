package ownprocess

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// ownNetwork, in the environment, marks a process that has a network namespace of its own.
const ownNetwork = "ENTENTE_TEST_OWN_NETWORK"

func init() {
	if os.Getenv(ownNetwork) == "" {
		return
	}
	if err := raiseLoopback(); err != nil {
		fmt.Fprintln(os.Stderr, "raise the loopback interface:", err)
		os.Exit(1)
	}
}

// WithOwnPorts runs a test in a process that has every loopback port to itself.
// Where the system offers no network namespace, it runs the test here.
func WithOwnPorts(t *testing.T, test func()) {
	t.Helper()
	if os.Getenv(ownNetwork) != "" || !offered() {
		test()
		return
	}
	Run(t, inNamespace)
}

var offered = sync.OnceValue(func() bool {
	cmd := exec.Command(os.Args[0], "-test.run", "^$")
	inNamespace(cmd)
	return cmd.Run() == nil
})

// inNamespace needs no privilege, since the network belongs to a new user namespace.
func inNamespace(cmd *exec.Cmd) {
	same := func(id int) []syscall.SysProcIDMap {
		return []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
	}
	cmd.Env = append(cmd.Environ(), ownNetwork+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, AmbientCaps: []uintptr{unix.CAP_NET_ADMIN},
		UidMappings: same(os.Getuid()), GidMappings: same(os.Getgid()),
	}
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket) //nolint:errcheck // nothing was written
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
