package main

import (
	"bufio"
	"io"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
	"example.org/entente/internal/tool/admin"
)

func TestAStoreOutlivesItsLogAndSaysWhyAHangUpStopsIt(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	program, first, folder := labtest.Install(t)+"/entente", labtest.Ports(t, 2), t.TempDir()
	n, err := admin.New("a", 3, admin.Spec{Name: "a-store", Role: trust.RoleStore, Address: ports.Address(first), URL: "http://" + ports.Address(first+1)})
	if err != nil {
		t.Fatal(err)
	} else if err := n.Nodes["a-store"].Save(folder); err != nil {
		t.Fatal(err)
	}
	for _, logIsRead := range []bool{true, false} {
		store := exec.CommandContext(t.Context(), program, "serve", folder)
		log, err := store.StderrPipe()
		if err != nil {
			t.Fatal(err)
		} else if err := store.Start(); err != nil {
			t.Fatal(err)
		}
		for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "msg=serving"); {
			t.Log(lines.Text())
		}
		if !logIsRead {
			log.Close()
		}
		stop := syscall.SIGHUP
		if signal.Ignored(stop) { // the store has inherited that
			stop = syscall.SIGTERM
		}
		if err := store.Process.Signal(stop); err != nil {
			t.Fatal(err)
		}
		said, _ := io.ReadAll(log)
		if err := store.Wait(); err != nil || logIsRead && !strings.Contains(string(said), stop.String()) {
			t.Errorf("it ended with %v, and said %q", err, said)
		}
	}
}
