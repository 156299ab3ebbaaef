package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

const examples = "../../../deploy/prometheus/"

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	labtest.Need(t, "promtool", "--version")
	cmd := exec.CommandContext(t.Context(), "promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %q: %v\n%s", args, err, out)
	}
}

func TestTheExampleAlertsFire(t *testing.T) {
	promtool(t, "", "check", "config", "--syntax-only", examples+"prometheus.yml")
	promtool(t, "", "check", "rules", examples+"alerts.yml")
	promtool(t, "", "test", "rules", "testdata/alerts_test.yml")
}

func TestMetricsFollowTheNetwork(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	home := l.Networks["norvale"]
	scrape := func(path string) string {
		status, _, body := l.Get(home.URLs[0]+path, home.OperatorToken)
		if status != http.StatusOK {
			t.Fatalf("%s: %d %s", path, status, body)
		}
		return string(body)
	}
	await := func(path, name string, good func(float64) bool) {
		t.Helper()
		sample := regexp.MustCompile(`(?m)^entente_` + name + `(?:\{.*\})? (\S+)$`)
		labtest.Await(t, name, func() bool {
			found := sample.FindStringSubmatch(scrape(path))
			if found == nil {
				return false
			}
			n, err := strconv.ParseFloat(found[1], 64)
			return err == nil && good(n)
		})
	}
	is := func(want float64) func(float64) bool { return func(n float64) bool { return n == want } }
	positive := func(n float64) bool { return n > 0 }

	receiver := httptest.NewServer(http.NotFoundHandler())
	defer receiver.Close()
	if err := l.Operator("norvale").SetWebhook(t.Context(), client.Webhook{Name: "desk", URL: receiver.URL, Secret: client.NewSecret()}); err != nil {
		t.Fatal(err)
	}
	l.Reporter("norvale", "crew", "Roads").Say(client.Observation{Thing: "bridge/1", Value: client.Text("open")})
	l.Reporter("tessaly", "patrol", "Police").Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed")})
	await("/metrics", "contested_facts", is(1))
	await("/metrics", "link_up", is(1))
	await("/metrics", "import_lag_seconds", func(n float64) bool { return n < 5 })
	await("/metrics/gateways", "gateway_received_bytes_total", positive)
	await("/metrics", "webhook_failing_seconds", func(float64) bool { return true })
	all := scrape("/metrics") + scrape("/metrics/gateways")

	l.Do("cut")
	l.Do("advance", "20m")
	await("/metrics", "import_lag_seconds", func(n float64) bool { return 1100 < n && n < 1400 })
	l.Do("kill", "norvale-gateway-1")
	await("/metrics/gateways", "gateway_up", is(0))
	l.Do("kill", "norvale-store-2")
	l.Do("kill", "norvale-store-3")
	await("/metrics", "peers_down", is(2))
	if status, _, _ := l.Get(home.URLs[0]+"/metrics", ""); status != http.StatusUnauthorized {
		t.Errorf("with no token: %d", status)
	}

	alerts, err := os.ReadFile(examples + "alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, used := range regexp.MustCompile(`[ (](entente_\w+)`).FindAllStringSubmatch(string(alerts), -1) {
		if name := used[1]; name != "entente_alarm_raised" && !regexp.MustCompile("\n"+name+"[{ ]").MatchString(all) && (runtime.GOOS == "linux" || !strings.Contains(name, "disk")) {
			t.Errorf("an alert uses %s, which no node serves", name)
		}
	}
	promtool(t, all, "check", "metrics")
}
