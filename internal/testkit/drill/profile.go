package drill

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"time"

	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab/machine"
)

// profile starts the nodes' processor profiles of a phase, or with no name ends them.
func (d *drill) profile(ctx context.Context, phase string) error {
	if !d.Profile {
		return nil
	}
	return d.lab.On(ctx, machine.Task{Verb: machine.Profile, Label: phase}, d.lab.Nodes...)
}

// endProfiles closes the trace. If the drill was cut short, it also lets the nodes write out the profiles of the phase that they were in.
func (d *drill) endProfiles(ctx context.Context, cutShort bool) error {
	if cutShort {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		_ = d.profile(ctx, "") // a machine that is gone has none to write
		host.Sleep(ctx, 3*time.Second)
	}
	return d.trace.file.Close()
}

// A trace keeps what the stores have said of themselves, as a line of JSON for each answer.
type trace struct {
	file *os.File
	log  *slog.Logger
}

func newTrace(dir string) (*trace, error) {
	file, err := os.Create(machine.Dir(dir).Log("stores"))
	if err != nil {
		return nil, err
	}
	return &trace{file, slog.New(slog.NewJSONHandler(file, nil))}, nil
}

// note does nothing on a nil trace.
func (t *trace) note(store string, asked time.Time, answer json.RawMessage) {
	if t != nil {
		t.log.Info(store, "seconds", time.Since(asked).Seconds(), "answer", answer)
	}
}
