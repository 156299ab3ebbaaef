// Package open shows known issues from outside. Each script drives the real program, is named as its
// issue is, and exits 0 once the product is right. With CONTROL=1 it leaves out its trigger.
package open

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/testkit/knownissue"
	"example.org/entente/internal/testkit/lab/labtest"
)

var run = flag.Bool("open", false, "run the scripts, which need root and take minutes, and some of which exhaust a store's memory or disk")

func TestKnownIssues(t *testing.T) {
	if !*run {
		t.Skip("give -open")
	}
	scripts, _ := filepath.Glob("*.py") // the pattern is well formed
	program := filepath.Join(labtest.Install(t), "entente")
	for _, script := range scripts {
		name := strings.TrimSuffix(script, ".py")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			// Some filter packets, so each has a network of its own.
			cmd := exec.CommandContext(ctx, "unshare", "-n", "sh", "-c", `ip link set lo up && exec python3 -B "test/open/$0"`, script)
			cmd.Dir, cmd.Env, cmd.WaitDelay = "../..", append(os.Environ(), "ENTENTE_BIN="+program, "PYTHONPATH=test/open/lib"), time.Second
			out, err := cmd.CombinedOutput()
			said := strings.TrimSpace(string(out))
			last := said[strings.LastIndex(said, "\n")+1:]
			if ctx.Err() != nil || strings.Contains(last, "set-up:") || strings.HasPrefix(last, "unshare:") || strings.Contains(said, "Traceback") {
				t.Fatalf("the script gave no verdict: %v\n%s", err, said)
			}
			knownissue.Shows(t, name, err != nil, "%s", last)
		})
	}
}
