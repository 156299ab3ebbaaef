// Package version names the release that is running, and the cluster versions that it serves.
package version

import (
	"regexp"
	"runtime/debug"
	"sync"
)

// Release is the changelog's last, or the next with "-dev" after it. It is in the source, since a copy of that may have no tags.
const Release = "0.5.0-dev"

// String returns the Release after a "v". The commit follows a "+" if Go has stamped one on the program.
var String = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return "v" + Release + commitOf(info)
	}
	return "v" + Release
})

func commitOf(info *debug.BuildInfo) (commit string) {
	const digits = 12
	// A program that "go install" has fetched has only the version of its module.
	if found := regexp.MustCompile(`-([0-9a-f]{12})$`).FindStringSubmatch(info.Main.Version); found != nil {
		commit = "+" + found[1]
	}
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" && len(s.Value) >= digits {
			commit = "+" + s.Value[:digits]
		} else if s.Key == "vcs.modified" && s.Value == "true" && commit != "" {
			commit += ".dirty"
		}
	}
	return commit
}
