package metrics_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/platform/alarm"
	_ "example.org/entente/internal/server/node" // links every package that declares a kind of alarm
)

func TestEveryAlarmHasAnAlertAndARowInTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/alarms.md")
	if err != nil {
		t.Fatal(err)
	}
	rules, err := filepath.Abs(examples + "alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	var series, firing strings.Builder
	for _, k := range alarm.Kinds() {
		if row := fmt.Sprintf("\n| `%s` | %s |", k.Name, k.Severity); !strings.Contains(string(manual), row) {
			t.Errorf("docs/reference/alarms.md has no row that starts: %s", row)
		}
		labels := fmt.Sprintf(`{kind=%q, severity=%q}`, k.Name, k.Severity)
		fmt.Fprintf(&series, "{series: 'entente_alarm_raised%s', values: 1x10},", labels)
		fmt.Fprintf(&firing, "{labels: '%s', value: 1},", labels)
	}
	test := filepath.Join(t.TempDir(), "test.yml")
	if err := os.WriteFile(test, fmt.Appendf(nil, `{rule_files: [%q], tests: [{interval: 1m, input_series: [%s],
		promql_expr_test: [{expr: 'count by (kind, severity) (ALERTS{alertstate="firing"})', eval_time: 5m, exp_samples: [%s]}]}]}`,
		rules, &series, &firing), 0o600); err != nil {
		t.Fatal(err)
	}
	promtool(t, "", "test", "rules", test)
}
