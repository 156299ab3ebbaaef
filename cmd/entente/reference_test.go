package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"example.org/entente/internal/testkit/reference"
)

func TestTheReferenceOfCommandsIsCurrent(t *testing.T) {
	var page strings.Builder
	page.WriteString("# Commands\n\n`entente COMMAND --help` explains a command's flags, and gives examples. " +
		"Those marked † call a store with a token, and also take [the flags that choose a network](#choosing-a-network).\n")
	var group string
	var shared []*kong.Flag
	for _, verb := range newParser().Model.Children {
		if verb.Hidden {
			continue
		}
		if verb.Group.Title != group {
			group = verb.Group.Title
			fmt.Fprintf(&page, "\n## %s\n\n%s", strings.TrimSuffix(group, ":"), reference.Table("Command", "What it does", "Flags"))
		}
		leaves := verb.Leaves(true)
		if len(leaves) == 0 {
			leaves = []*kong.Node{verb}
		}
		for _, leaf := range leaves {
			row, remote := commandRow(leaf)
			page.WriteString(row)
			if shared == nil {
				shared = remote
			}
		}
	}
	page.WriteString("\n## Choosing a network\n\n" + reference.Table("Flag", "Environment variable", "Meaning"))
	for _, flag := range shared {
		page.WriteString(reference.Row("`--"+flag.Name+"`", "`"+strings.Join(flag.Envs, " ")+"`", flag.Help))
	}
	reference.Check(t, "commands.md", page.String())
}

// commandRow describes one command. It leaves out the flags of remote, and returns those.
func commandRow(command *kong.Node) (row string, remote []*kong.Flag) {
	var words, flags []string
	for node := command; node.Parent != nil; node = node.Parent {
		words = slices.Insert(words, 0, node.Name)
	}
	for _, argument := range command.Positional {
		words = append(words, argument.Summary())
	}
	mark := ""
	for _, flag := range slices.Concat(command.AllFlags(true)[1:]...) { // the first are the global ones
		if cmp.Or(flag.Group, &kong.Group{}).Title == "Which network:" {
			remote, mark = append(remote, flag), " †"
		} else {
			flags = append(flags, "`--"+flag.Name+"`")
		}
	}
	return reference.Row("`"+strings.Join(words, " ")+"`"+mark, command.Help, strings.Join(flags, " ")), remote
}
