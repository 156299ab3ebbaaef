package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

// TestTutorial runs each block of commands, and looks in what it printed for each line of the
// block of text that follows it. There, an ellipsis stands for anything.
func TestTutorial(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	operators, _ := newOperators(t, "reader")
	var printed string
	for _, block := range regexp.MustCompile("(?s)```(sh|text)\n(.*?)\n```").FindAllStringSubmatch(string(page), -1) {
		language, body := block[1], block[2]
		if language == "sh" {
			if strings.HasPrefix(body, "entente up") {
				body += " > up.log 2>&1 &" // the first terminal
			}
			printed = operators["reader"].must(body)
			continue
		}
		for line := range strings.Lines(body) {
			pattern := strings.Join(strings.Fields(regexp.QuoteMeta(line)), " +")
			if !regexp.MustCompile(strings.ReplaceAll(pattern, "…", ".*")).MatchString(printed) {
				t.Errorf("the tutorial shows %q, and the commands printed:\n%s", line, printed)
			}
		}
	}
	if !strings.Contains(printed, "VERIFIED") {
		t.Errorf("the tutorial ended with: %s", printed)
	}
}
