package schedlag

import (
	"context"
	"os/exec"
	"sync"
	"testing"
	"time"
)

func TestAProcessKnowsOfItsStopAsSoonAsItResumes(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() { Watch(ctx) })
	for lastPulse.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	before := time.Now()
	if err := exec.CommandContext(ctx, "sh", "-c", "kill -STOP $PPID; sleep 1; kill -CONT $PPID").Run(); err != nil {
		t.Fatal(err)
	}
	for range 2 { // before Watch has run again, perhaps, and after
		if stopped := Stopped(before); stopped < time.Second {
			t.Errorf("a stop of a second counts as %v", stopped)
		}
		time.Sleep(stopAfter)
	}
}
