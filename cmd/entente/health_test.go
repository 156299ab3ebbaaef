package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/internal/testkit/lab/labtest"
)

func TestHealthAnswersFromTheLastStore(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	program := filepath.Join(labtest.Install(t), "entente")
	says := func(exit int, texts ...string) {
		t.Helper()
		labtest.Await(t, strings.Join(texts, "; "), func() bool {
			cmd := exec.CommandContext(t.Context(), program, "health", "--dir", l.Dir)
			out, _ := cmd.CombinedOutput()
			t.Logf("%s", out)
			for _, text := range texts {
				if !strings.Contains(string(out), text) {
					return false
				}
			}
			return cmd.ProcessState.ExitCode() == exit
		})
	}
	says(0, "OK", "256 whole")
	l.Do("pause", "norvale-store-1")
	l.Do("pause", "norvale-store-2")
	says(1, "UNAVAILABLE, as norvale-store-3 finds it", "1 of 3 up", "256 unavailable", "Down: norvale-store-1, norvale-store-2.")
}
