package main

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/lab/ports"
)

const publisherConfig = `daemon off; master_process off; pid pid; events {}
http {
	access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
	server {
		listen %s; root .;
		location = /moved { return 302 /roads.json; }
		location = /slow { limit_rate 20; alias roads.json; }
		location = /oops { return 200 "<html><body>Back soon"; }
	}
}`

const watchedMapping = `format = 1
feed = "county"
issuer = "self"
missing = "gone"
thing = { id = "id", prefix = "road/" }
time = { zone = "UTC", accuracy = "1m" }
attribute = [{ name = "status", column = "state", type = "text", gone = "open" }]`

func TestWatchingFeedsThatNginxServes(t *testing.T) {
	t.Parallel()
	labtest.Need(t, "/usr/sbin/nginx", "-v")
	l, entente, dir := labtest.Start(t, 1, 1, "norvale"), filepath.Join(labtest.Install(t), "entente"), t.TempDir()
	address, operator := ports.Address(labtest.Ports(t, 1)), l.Operator("norvale")
	publish := func(name string, age time.Duration, text string) {
		at, path := time.Now().Add(-age), filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil || os.Chtimes(path, at, at) != nil {
			t.Fatal(err)
		}
	}
	publish("nginx.conf", 0, fmt.Sprintf(publisherConfig, address))
	publish("m.toml", 0, watchedMapping)
	start := func(command *exec.Cmd) (stop func()) {
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		stop = func() { _ = command.Process.Kill(); _ = command.Wait() }
		t.Cleanup(stop)
		return stop
	}
	start(exec.Command("/usr/sbin/nginx", "-p", dir, "-c", "nginx.conf", "-e", "error.log"))
	labtest.Await(t, "nginx", func() bool {
		answer, err := http.Get("http://" + address)
		return err == nil && answer.Body.Close() == nil
	})
	token, err := operator.Enrol(t.Context(), client.Enrolment{Name: "loader", Authority: "Roads", Level: "officer"})
	if err != nil {
		t.Fatal(err)
	}
	watch := func(path string, more ...string) *exec.Cmd {
		return exec.Command(entente, append([]string{"import", "--url", l.Networks["norvale"].URLs[0], "--token", token, "--watch", "http://" + address + path}, more...)...)
	}
	mapped := "--mapping=" + filepath.Join(dir, "m.toml")
	shows := func(thing string) string {
		fact, err := operator.Fact(t.Context(), thing, "status")
		if err != nil {
			return err.Error()
		}
		return fact.Value.Text
	}
	warns := func(of string) bool {
		_, _, alarms := l.Get(l.Networks["norvale"].URLs[0]+"/v1/alarms", l.Networks["norvale"].OperatorToken)
		_, _, report := l.Get(l.Networks["norvale"].URLs[0]+"/v1/sitrep", l.Networks["norvale"].OperatorToken)
		return strings.Contains(string(alarms), of) && strings.Contains(string(report), of)
	}

	publish("roads.json", 5*time.Hour, `[{"id":"a","state":"closed"},{"id":"b","state":"closed"}]`)
	stop := start(watch("/roads.json", mapped, "--every=1s"))
	labtest.Await(t, "the first poll", func() bool {
		feeds, err := operator.Feeds(t.Context())
		return err == nil && len(feeds.Feeds) == 1 && !feeds.Feeds[0].Loaded.IsZero()
	})
	stop()
	if fact, err := operator.Fact(t.Context(), "road/a", "status"); err != nil || time.Since(*fact.ReportedBy) < 4*time.Hour {
		t.Errorf("the list is not dated by its publisher: %+v, %v", fact, err)
	}
	l.Do("advance", "1m")
	labtest.Await(t, "the alarm of a watcher that has died", func() bool { return warns("The feed county has not been loaded since") })

	publish("half.json", time.Hour, `[{"id":"a","state":"closed"},{"id`)
	publish("empty.json", time.Hour, `[]`)
	publish("rows.csv", time.Hour, "id,state\na,closed\n")
	publish("large.json", time.Hour, `[{"id":"a","state":"closed"}]`+strings.Repeat(" ", 1<<20))
	for path, want := range map[string]string{
		"/moved": "redirected", "/slow": "did not finish", "/oops": "web page", "/none": "404", "/half.json": "not valid JSON", "/empty.json": "nothing in it", "/rows.csv": "cut short", "/large.json": "larger",
	} {
		timeout := map[bool]string{true: "200ms", false: "1m"}[path == "/slow"]
		if said, err := watch(path, mapped, "--once", "--max-mib=1", "--timeout", timeout).CombinedOutput(); err == nil || !strings.Contains(string(said), want) || shows("road/b") != "closed" {
			t.Errorf("%s leaves the road %s, and says %s", path, shows("road/b"), said)
		}
	}
	if !warns("The feed county has not been loaded since") {
		t.Error("a poll that failed has ended the alarm")
	}

	publish("roads.json", time.Hour, `[{"id":"a","state":"closed"}]`)
	publish("index.xml", 0, `<feed><entry><link href="gone.xml"/></entry><entry><link href="1.xml"/></entry></feed>`)
	publish("1.xml", 0, fmt.Sprintf(`<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>1</identifier><sender>w</sender><sent>%s</sent>
		<status>Actual</status><msgType>Alert</msgType><scope>Public</scope><info><event>Flood</event></info></alert>`, time.Now().Format(time.RFC3339)))
	said, err := watch("/index.xml", "--once").CombinedOutput()
	if alerts, _ := operator.Facts(t.Context(), client.Param("kind", "alert"), client.Param("hazard", "true")); err == nil || !strings.Contains(string(said), "gone.xml is missing") || len(alerts.Facts) != 1 {
		t.Errorf("a feed of alerts with a dead link gives %+v, and says %s", alerts, said)
	}
	if err := operator.ForgetFeed(t.Context(), address+"/index.xml"); err != nil {
		t.Error(err)
	}
	if said, err := watch("/roads.json", mapped, "--once", "--every=48h").CombinedOutput(); err != nil || shows("road/b") != "open" || warns("The feed") {
		t.Errorf("a whole list leaves the road %s, and says %s", shows("road/b"), said)
	}
	l.Do("advance", "24h")
	labtest.Await(t, "the alarm of a publisher that has stopped", func() bool { return warns("The feed county still has its list of") })
}

func TestAFeedLeadsOnlyToItsOwnSite(t *testing.T) {
	for _, c := range []struct {
		feed, link string
		same       bool
	}{
		{"https://alerts.weather.example/", "https://api.weather.example/1", true},
		{"https://alerts.weather.example/", "https://other.example/1", false},
		{"https://alerts.weather.example/", "http://alerts.weather.example/1", false},
		{"https://a.github.io/", "https://b.github.io/1", false},
		{"https://192.0.2.1/", "https://198.51.2.1/1", false},
	} {
		feed, _ := url.Parse(c.feed)
		if link, _ := url.Parse(c.link); sameSite(feed, link) != c.same {
			t.Errorf("%+v is wrong", c)
		}
	}
}
