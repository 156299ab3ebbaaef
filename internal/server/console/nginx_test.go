package console_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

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

func behindNginx(t *testing.T, stores ...string) *nginx {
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
	config = regexp.MustCompile(`\S+\.example:7400`).ReplaceAllStringFunc(config, func(string) string {
		stores = append(stores[1:], stores[0])
		return strings.TrimPrefix(stores[0], "http://")
	})
	config = strings.NewReplacer("listen 443", "listen "+n.address, "/etc/nginx", n.dir, "https://entente", "http://entente").Replace(config)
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

// status makes one call through the proxy, with the console's patience.
func (n *nginx) status(path string) int {
	roots := x509.NewCertPool()
	ca, err := os.ReadFile(n.ca)
	if err != nil || !roots.AppendCertsFromPEM(ca) {
		n.t.Fatal("the proxy's authority: ", err)
	}
	c := http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots}}}
	req, _ := http.NewRequestWithContext(n.t.Context(), http.MethodGet, n.url+path, nil)
	resp, err := c.Do(req)
	if err != nil {
		n.t.Fatal(err)
	}
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestTheManualsProxyFindsAStoreThatAnswers(t *testing.T) {
	t.Parallel()
	serve := func(h http.HandlerFunc) string {
		s := httptest.NewServer(h)
		t.Cleanup(s.Close)
		return s.URL
	}
	onlyStale := func(w http.ResponseWriter, r *http.Request) {
		if r.RequestURI != "/v1/fact?thing=a%2Fb&stale=true" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	for name, other := range map[string]http.HandlerFunc{
		"after a refusal":       onlyStale,
		"beside a silent store": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			front := behindNginx(t, serve(onlyStale), serve(other))
			for range 2 {
				if name == "after a refusal" && front.status("/v1/fact") != http.StatusServiceUnavailable {
					t.Error("the refusal did not reach the reader")
				}
				if got := front.status("/v1/fact?thing=a%2Fb&stale=true"); got != http.StatusOK {
					t.Errorf("a stale read got %d", got)
				}
			}
		})
	}
}
