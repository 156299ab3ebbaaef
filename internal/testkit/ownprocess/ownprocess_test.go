package ownprocess

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The test plays three parts: itself, a test that calls Run, and the process that Run starts.
func TestATestTakesOnTheOutcomeOfItsProcess(t *testing.T) {
	switch outcome := os.Getenv("OUTCOME"); os.Getenv("PART") {
	case "caller":
		Run(t, func(cmd *exec.Cmd) {
			if cmd.Env = append(cmd.Env, "PART=child"); outcome == "absent" {
				cmd.Args = append(cmd.Args, "-test.run", "^$")
			}
		})
		return
	case "child":
		t.Log("the child's words")
		map[string]func(){"pass": func() {}, "skip": t.SkipNow, "fail": t.FailNow, "crash": func() { os.Exit(3) }}[outcome]()
		return
	}
	for outcome, want := range map[string]string{"pass": "PASS", "skip": "SKIP", "fail": "FAIL", "crash": "FAIL", "absent": "FAIL"} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run", t.Name())
		cmd.Env = append(os.Environ(), "PART=caller", "OUTCOME="+outcome)
		out, err := cmd.CombinedOutput()
		heard := strings.Contains(string(out), "the child's words")
		if (err != nil) != (want == "FAIL") || !strings.Contains(string(out), "--- "+want) || heard == (outcome == "absent") {
			t.Errorf("%s: want %s, and got %v:\n%s", outcome, want, err, out)
		}
	}
}
