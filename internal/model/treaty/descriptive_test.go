package treaty_test

import (
	"strings"
	"testing"

	"example.org/entente/internal/model/treaty"
)

func TestNothingOnWhichSafetyRestsIsDescriptive(t *testing.T) {
	const bare = "hazards = []\nclear = []\n"
	for settings, problem := range map[string]string{
		bare:                               "",
		bare + `type = "time"`:             "",
		"":                                 "needs hazards = []",
		"hazards = []":                     "needs hazards = []",
		"hazards = [\"shut\"]\nclear = []": "needs hazards = []",
		"hazards = []\nclear = [\"fine\"]": "needs hazards = []",
		bare + `type = "count"`:            "needs type",
		bare + `type = "boolean"`:          "needs type",
		bare + "hazard_at = 3":             "cannot go with hazard_at",
		bare + `cautious = "low"`:          "cannot go with cautious",
		bare + "tolerance = 1":             "cannot go with tolerance",
		bare + `fresh_for = "1h"`:          "cannot go with fresh_for",
	} {
		_, err := treaty.Parse([]byte(example + "[[attribute]]\nname = \"label\"\ndescriptive = true\n" + settings))
		if (err == nil) != (problem == "") || err != nil && !strings.Contains(err.Error(), problem) {
			t.Errorf("%q: got %v, want %q", settings, err, problem)
		}
	}
	if _, err := treaty.Parse([]byte(strings.Replace(example, `fresh_for = "12h"`, `fresh_for = "never"`, 1))); err == nil {
		t.Error("a road's all-clear may last for ever")
	}
}

func TestOnlyNewSettingsNeedTheNewFormat(t *testing.T) {
	earlier := strings.Replace(example, "format = 3", "format = 2", 1)
	settings := []string{"descriptive = true", `fresh_for = "never"`}
	for _, dropped := range settings {
		if _, err := treaty.Parse([]byte(strings.ReplaceAll(earlier, dropped, ""))); err == nil || !strings.Contains(err.Error(), "every member must run release 0.5.0") {
			t.Errorf("without %s: %v", dropped, err)
		}
	}
	next, err := treaty.Successor([]byte(strings.NewReplacer(settings[0], "", settings[1], "").Replace(earlier)))
	if err != nil || parse(t, string(next)).Format != 2 {
		t.Errorf("a partner on release 0.4.0 cannot read the next draft: %v", err)
	}
}
