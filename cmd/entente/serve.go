package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/server/node"
)

func init() {
	register("serve", groupOperate, "Run the store or gateway that a node folder describes.", &serveCmd{})
}

type serveCmd struct {
	Folder string `arg:"" type:"existingdir" help:"The node's folder, which holds its node.toml."`
	memoryFlag
}

// memoryFlag is the flag of every command that runs stores.
type memoryFlag struct {
	Memory budget.Size `env:"ENTENTE_MEMORY" placeholder:"1GiB" help:"The memory that each store may use. Near it, a store slows or refuses work. The default is four fifths of its cgroup or machine."`
}

// passOn gives the budget to the nodes that this process will start.
func (f *memoryFlag) passOn() error {
	if f.Memory == 0 {
		return nil
	}
	return os.Setenv(budget.Variable, fmt.Sprint(int64(f.Memory)))
}

func (*serveCmd) Help() string {
	return `The node logs to standard error. On SIGINT, SIGTERM or SIGHUP it lets clients' requests finish, then stops.

Example:

  entente serve norvale/nodes/norvale-store-1`
}

func (c *serveCmd) Run(ctx context.Context) error {
	// Either signal would otherwise end the process without a word. A log that nobody reads is no reason to stop.
	signal.Ignore(syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	return node.Serve(ctx, c.Folder, c.Memory, node.Hooks{})
}
