package main

import (
	"slices"

	"github.com/alecthomas/kong"
)

type globalFlags struct {
	Version kong.VersionFlag `help:"Print the release."`
}

// asFlags reads "entente help VERB" and "entente version" as the flags of those names.
func asFlags(args []string) []string {
	if len(args) > 0 && (args[0] == "help" || args[0] == "version") {
		return append(slices.Clone(args[1:]), "--"+args[0])
	}
	return args
}
