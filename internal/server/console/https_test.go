package console_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
	"example.org/entente/internal/tool/admin"
)

// trusting returns an option under which Chromium trusts the authority in a file, as an officer's would.
func trusting(t *testing.T, ca string) chromedp.ExecAllocatorOption {
	t.Helper()
	labtest.Need(t, "which", "certutil")
	home := t.TempDir()
	db := filepath.Join(home, ".pki", "nssdb")
	if err := os.MkdirAll(db, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"-N", "--empty-password"}, {"-A", "-n", "network", "-t", "C,,", "-i", ca}} {
		if out, err := exec.Command("certutil", append(args, "-d", "sql:"+db)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	return chromedp.Env("HOME=" + home)
}

func TestTheConsoleOpensByHTTPSUnderTheNetworksOwnAuthority(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"localhost", "127.0.0.1"} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			port, release, err := ports.Reserve(2)
			must(err)
			t.Cleanup(release)
			url, dir := "https://"+name+":"+strconv.Itoa(port), filepath.Join(t.TempDir(), "norvale")
			network, err := admin.New("norvale", 3, admin.Spec{Name: "store", Role: trust.RoleStore, Address: ports.Address(port + 1), URL: url})
			must(err)
			must(errors.Join(admin.Agree(nil, network), network.Save(dir)))
			folder := filepath.Join(dir, "nodes", "store")
			data := network.Nodes["store"].DataDir(folder)
			must(errors.Join(os.MkdirAll(data, 0o700), store.Provision(host.Dir(data))))

			ctx, stop := context.WithCancel(context.Background())
			var serving sync.WaitGroup
			t.Cleanup(func() { stop(); serving.Wait() })
			serving.Go(func() {
				if err := node.Serve(ctx, folder, 0, node.Hooks{}); err != nil {
					t.Error(err)
				}
			})
			operator, err := client.New(client.Config{URLs: []string{url}, CA: network.CA.Public, Token: network.OperatorToken()})
			must(err)
			t.Cleanup(operator.Close)
			labtest.Await(t, "the store", func() bool { _, err := operator.Status(t.Context()); return err == nil })

			b := browse(t, url, trusting(t, filepath.Join(dir, admin.CAFile)))
			b.fill("[name=token]", network.OperatorToken()+"\r")
			b.see(".brand", "norvale")
			b.see("body", "Nothing has been reported yet")
		})
	}
}
