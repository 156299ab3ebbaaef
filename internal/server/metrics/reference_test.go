package metrics_test

import (
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/entente/client"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/testkit/reference"
)

const alarmsIntroduction = `# Alarms

A node raises an alarm when it finds trouble. The message says what is wrong, where, and what to do.
The console's banner, the command "entente status" and [Prometheus](../operator.md#prometheus) show the alarms of every node, even without a majority.
An alarm ends with its cause. One that is about an event ends 15 minutes after the event last happened.

A *page* needs attention now. A *ticket* can wait for working hours.

`

func TestTheReferenceOfAlarmsIsCurrent(t *testing.T) {
	text, err := os.ReadFile("../../platform/alarm/meanings.toml")
	if err != nil {
		t.Fatal(err)
	}
	var meanings map[string]struct{ Meaning, Step string }
	if err := toml.Unmarshal(text, &meanings); err != nil {
		t.Fatal(err)
	}
	var rows []string
	for _, kind := range alarm.Kinds() {
		m := meanings[kind.Name]
		if m.Meaning == "" || m.Step == "" {
			t.Errorf("meanings.toml does not explain %s", kind.Name)
		}
		delete(meanings, kind.Name)
		rows = append(rows, reference.Row("`"+kind.Name+"`", string(kind.Severity), m.Meaning, m.Step))
	}
	for name := range meanings {
		t.Errorf("meanings.toml explains %s, which no node raises", name)
	}
	slices.Sort(rows)
	reference.Check(t, "alarms.md", alarmsIntroduction+reference.Table("Kind", "Severity", "Meaning", "First step")+strings.Join(rows, ""))
}

const metricsIntroduction = `# Metrics

Stores serve these to [Prometheus](../operator.md#prometheus), together with the usual metrics of the Go runtime and the process.

Import lag is measured on the partner's own time, so a wrong wall clock on either side does not change it. It stands still on a store that has no majority, since that store cannot tell the time.
The counts of facts cover one store's partitions, and leave out home-only reports. The example's recording rule gives the whole network's count.

`

// Some metrics are served only while there is trouble, so the test makes each sort.
func TestTheReferenceOfMetricsIsCurrent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux gives a disk's size")
	}
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	home := l.Networks["norvale"]
	hook := client.Webhook{Name: "desk", URL: home.URLs[0] + "/nowhere", Secret: client.NewSecret()}
	if err := l.Operator("norvale").SetWebhook(t.Context(), hook); err != nil {
		t.Fatal(err)
	}
	l.Reporter("norvale", "crew", "Roads").Say(client.Observation{Thing: "bridge/1", Value: client.Text("open")})
	l.Reporter("tessaly", "patrol", "Police").Say(client.Observation{Thing: "bridge/1", Value: client.Text("closed")})
	failAWrite(t, l)
	rows := map[string]string{}
	await := func(name string) {
		labtest.Await(t, name, func() bool {
			for _, path := range []string{"/metrics", "/metrics/gateways"} {
				_, _, scrape := l.Get(home.URLs[0]+path, home.OperatorToken)
				describe(rows, string(scrape))
			}
			return rows[name] != ""
		})
	}
	await("entente_webhook_failing_seconds")
	await("entente_gateway_link_up")
	l.Do("kill", "norvale-store-2")
	l.Do("kill", "norvale-store-3")
	for _, name := range declaredMetrics(t) {
		if rows[name] == "" {
			await(name)
		}
	}
	table := reference.Table("Metric", "Type", "Labels", "Meaning") + strings.Join(slices.Sorted(maps.Values(rows)), "")
	reference.Check(t, "metrics.md", metricsIntroduction+table)
}

func failAWrite(t *testing.T, l labtest.Lab) {
	home := l.Networks["norvale"]
	token, err := l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: "broken", Authority: "Roads", Level: home.Levels[0]})
	if err != nil {
		t.Fatal(err)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, home.URLs[0]+"/v1/observations", strings.NewReader("{"))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()
}

// describe adds a row for each of the product's metrics in a scrape, unless it has one.
func describe(rows map[string]string, scrape string) {
	for _, m := range regexp.MustCompile(`# HELP (entente_\w+) (.*)\n# TYPE \w+ (\w+)\n(.*)`).FindAllStringSubmatch(scrape, -1) {
		name, help, kind, sample := m[1], m[2], m[3], m[4]
		var labels []string
		for _, label := range regexp.MustCompile(`[{,](\w+)="`).FindAllStringSubmatch(sample, -1) {
			labels = append(labels, "`"+label[1]+"`")
		}
		if rows[name] == "" {
			rows[name] = reference.Row("`"+name+"`", kind, strings.Join(labels, " "), help)
		}
	}
}

// declaredMetrics returns the names in the source, so that the page misses none.
func declaredMetrics(t *testing.T) (names []string) {
	files, _ := filepath.Glob("*.go")
	for _, file := range append(files, "../httpapi/meters.go") {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range regexp.MustCompile(`(?:\.put\("|Name: "entente_)(\w+)"`).FindAllSubmatch(source, -1) {
			names = append(names, "entente_"+string(m[1]))
		}
	}
	return names
}
