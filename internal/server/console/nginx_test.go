package console_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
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

// behindNginx puts the proxy before some stores that have no TLS.
func behindNginx(t *testing.T, stores ...string) *nginx { return nginxTrusting(t, nil, stores...) }

// nginxTrusting is behindNginx for stores that have TLS, if it is given their network's authority. The manual's first store is the first.
func nginxTrusting(t *testing.T, authority []byte, stores ...string) *nginx {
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
	changes := []string{"listen 443", "listen " + n.address, "/etc/nginx", n.dir}
	for i := range 2 {
		_, address, _ := strings.Cut(stores[i%len(stores)], "://")
		changes = append(changes, fmt.Sprintf("store-%d.norvale.example:7400", i+1), address)
		if authority != nil {
			changes = append(changes, fmt.Sprintf("192.0.2.1%d:7400", i+1), address)
		}
	}
	if authority == nil {
		authority, changes = ca.Public, append(changes, "https://entente", "http://entente")
	}
	config = strings.NewReplacer(changes...).Replace(config)
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += use + "_temp_path " + use + ";"
	}
	whole := fmt.Appendf(nil, "daemon off; master_process off; pid pid; events {} http { access_log off; %s }", config)
	for name, text := range map[string][]byte{"nginx.conf": whole, "ca.pem": ca.Public, "entente-ca.pem": authority, "agency.pem": own.Public, "agency.key": own.Private} {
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

// A store's place is taken by a server that has no certificate of the network's for its name. No call, and so no token, may reach that.
func TestTheManualsProxyChecksEachStoresCertificate(t *testing.T) {
	t.Parallel()
	names := []string{"store-1.norvale.example", "store-2.norvale.example"}
	authority := func() trust.Certificate {
		ca, errNew := trust.NewCA("norvale")
		ca, errFor := ca.For(append([]string{"gateway.norvale.example"}, names...))
		if err := errors.Join(errNew, errFor); err != nil {
			t.Fatal(err)
		}
		return ca
	}
	ours, another := authority(), authority()
	type server struct {
		ca   trust.Certificate
		name string
	}
	for name, c := range map[string]struct {
		servers [2]server
		used    [2]bool
	}{
		"both are right":            {[2]server{{ours, names[0]}, {ours, names[1]}}, [2]bool{true, true}},
		"one has another authority": {[2]server{{another, names[0]}, {ours, names[1]}}, [2]bool{false, true}},
		"one has another name":      {[2]server{{ours, names[0]}, {ours, "gateway.norvale.example"}}, [2]bool{true, false}},
		"both have a wrong one":     {[2]server{{another, names[0]}, {another, names[1]}}, [2]bool{}},
		"each has the other's name": {[2]server{{ours, names[1]}, {ours, names[0]}}, [2]bool{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var urls []string
			var reached [2]atomic.Bool
			for i, s := range c.servers {
				issued, errIssue := s.ca.Issue(s.name)
				pair, errPair := issued.TLS()
				if err := errors.Join(errIssue, errPair); err != nil {
					t.Fatal(err)
				}
				store := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached[i].Store(true) }))
				store.TLS, store.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, log.New(io.Discard, "", 0)
				store.StartTLS()
				t.Cleanup(store.Close)
				urls = append(urls, store.URL)
			}
			front, want := nginxTrusting(t, ours.Public, urls...), http.StatusBadGateway
			if c.used[0] || c.used[1] {
				want = http.StatusOK
			}
			for _, path := range []string{"/v1/fact", "/v1/fact", "/v1/facts", "/v1/facts"} {
				if got := front.status(path); got != want {
					t.Errorf("%s got %d, want %d", path, got, want)
				}
			}
			if got := [2]bool{reached[0].Load(), reached[1].Load()}; got != c.used {
				t.Errorf("calls reached %v, want %v", got, c.used)
			}
		})
	}
}
