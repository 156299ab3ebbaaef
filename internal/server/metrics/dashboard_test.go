package metrics_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheDashboardAsksForMetricsThatExist(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../../deploy/grafana/entente.json")
	if err == nil {
		err = json.Unmarshal(text, &dashboard)
	}
	reference, again := os.ReadFile("../../../docs/reference/metrics.md") // which another test compares with a running store
	if err != nil || again != nil || len(dashboard.Panels) == 0 {
		t.Fatal(err, again)
	}
	var rules []map[string]string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			for _, name := range regexp.MustCompile(`entente_\w+`).FindAllString(target.Expr, -1) {
				if !strings.Contains(string(reference), "`"+strings.TrimSuffix(name, "_bucket")+"`") {
					t.Errorf("no node serves %s", name)
				}
			}
			rules = append(rules, map[string]string{"record": "panel", "expr": strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")})
		}
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	text, _ = json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}}) // JSON is YAML
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	promtool(t, "", "check", "rules", "--lint=none", file)
}
