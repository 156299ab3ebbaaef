package sim

import (
	"fmt"
	"os/exec"
	"strconv"
	"testing"

	"example.org/entente/internal/testkit/ownprocess"
)

// A seed also fixes crypto/rand, which belongs to the whole process. So stories can
// run side by side only in processes of their own, each of which is given one seed.

// inThisProcess reports whether the stories are told here, one after another.
func inThisProcess() bool {
	_, err := strconv.ParseUint(*seeds, 10, 64)
	return err == nil
}

// sideBySide is t.Parallel for a test that tells stories.
func sideBySide(t *testing.T) {
	if !inThisProcess() {
		t.Parallel()
	}
}

// inOwnProcess has a new process run the test with one seed, and takes on its outcome.
func inOwnProcess(t *testing.T, seed uint64) {
	ownprocess.Run(t, func(cmd *exec.Cmd) {
		ownprocess.PassOn(cmd, "log", "records")
		cmd.Args = append(cmd.Args, "-seeds", fmt.Sprint(seed))
		// A story keeps about one thread busy. A second lets goroutines truly race, and more only spin.
		cmd.Env = append([]string{"GOMAXPROCS=2"}, cmd.Env...)
	})
}
