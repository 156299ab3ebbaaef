package console_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

// An nginx runs the configuration of docs/deployment.md, under an agency's own certificate.
type nginx struct {
	t                     *testing.T
	dir, address, url, ca string
	process               *exec.Cmd
}

const nginxProgram = "/usr/sbin/nginx"

func behindNginx(t *testing.T, store string) *nginx {
	labtest.Need(t, nginxProgram, "-v")
	n := &nginx{t: t, dir: t.TempDir(), address: ports.Address(labtest.Ports(t, 1))}
	n.url, n.ca = "https://"+n.address+"/entente", n.dir+"/ca.pem"
	guide, errGuide := os.ReadFile("../../../docs/deployment.md")
	ca, errCA := trust.NewCA("agency")
	ca, errFor := ca.For([]string{"127.0.0.1"})
	own, errOwn := ca.Issue("127.0.0.1")
	if err := errors.Join(errGuide, errCA, errFor, errOwn); err != nil {
		t.Fatal(err)
	}
	config := regexp.MustCompile("(?s)```nginx\n(.*?)```").FindStringSubmatch(string(guide))[1]
	config = regexp.MustCompile(`(server \S+\.example:7400;\s*)+`).ReplaceAllString(config, "server "+strings.TrimPrefix(store, "http://")+";")
	config = strings.NewReplacer("listen 443", "listen "+n.address, "/etc/nginx", n.dir, "https://entente/", "http://entente/").Replace(config)
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += use + "_temp_path " + use + ";"
	}
	whole := fmt.Appendf(nil, "daemon off; master_process off; pid pid; events {} http { access_log off; %s }", config)
	for name, text := range map[string][]byte{"nginx.conf": whole, "ca.pem": ca.Public, "agency.pem": own.Public, "agency.key": own.Private} {
		if err := os.WriteFile(n.dir+"/"+name, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	n.start()
	t.Cleanup(n.stop)
	return n
}

func (n *nginx) start() {
	n.process = exec.Command(nginxProgram, "-p", n.dir, "-c", "nginx.conf", "-e", "stderr")
	n.process.Stderr = n.t.Output()
	if err := n.process.Start(); err != nil {
		n.t.Fatal(err)
	}
	labtest.Await(n.t, "nginx", func() bool {
		conn, err := net.Dial("tcp", n.address)
		return err == nil && conn.Close() == nil
	})
}

func (n *nginx) stop() { _, _ = n.process.Process.Kill(), n.process.Wait() } // it may have been stopped
