// Command entente runs, governs and tests Entente networks.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/tool/terminal"
)

// A command is one top-level verb. Each registers itself from its own file.
type command struct {
	name, group, help string
	cmd               any
}

// The groups of the help page.
const (
	groupTry     = "Try it:"
	groupUse     = "Report and read:"
	groupGovern  = "Govern a network:"
	groupOperate = "Operate a network:"
)

var commands []command

func register(name, group, help string, cmd any) {
	commands = append(commands, command{name, group, help, cmd})
}

// untilInterrupted is called only for a command that takes a context. Catching
// signals for any other would leave no way to stop it.
func untilInterrupted() context.Context {
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM) //nolint:govet // it lasts as long as the process
	return ctx
}

func newParser() *kong.Kong {
	options := []kong.Option{
		kong.Name("entente"),
		kong.Description("Independent networks run apart, then merge what each observed into one picture."),
		kong.Vars{"version": "entente " + version.String()},
		kong.ShortUsageOnError(),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindSingletonProvider(untilInterrupted),
	}
	order := []string{groupTry, groupUse, groupGovern, groupOperate}
	slices.SortFunc(commands, func(a, b command) int {
		if a.group != b.group {
			return slices.Index(order, a.group) - slices.Index(order, b.group)
		}
		return strings.Compare(a.name, b.name)
	})
	for _, c := range commands {
		options = append(options, kong.DynamicCommand(c.name, c.help, c.group, c.cmd))
	}
	return kong.Must(&globalFlags{}, options...)
}

func main() {
	parser := newParser()
	parsed, err := parser.Parse(keepNegatives(parser, asFlags(os.Args[1:])))
	parser.FatalIfErrorf(err)
	parsed.FatalIfErrorf(terminal.Error(parsed.Run()))
}
