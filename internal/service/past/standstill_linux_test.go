package past

import (
	"os/exec"
	"testing"
	"time"

	"example.org/entente/internal/platform/schedlag"
)

func TestALongStopIsDatedFromTheLookBeforeIt(t *testing.T) {
	if testing.Short() {
		t.Skip("stops this process for six seconds")
	}
	go schedlag.Watch(t.Context())
	for schedlag.Late() == 0 {
		time.Sleep(time.Millisecond)
	}
	var s standstill
	before := Time{Era: 1, MS: 1000}
	s.look(before)
	if err := exec.CommandContext(t.Context(), "sh", "-c", "kill -STOP $PPID; sleep 6; kill -CONT $PPID").Run(); err != nil {
		t.Fatal(err)
	}
	if s.look(Time{Era: 1, MS: 7000}); s.lately() != before {
		t.Errorf("it began at %v", s.lately())
	}
}
