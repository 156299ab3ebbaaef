//go:build !linux

package fieldagent

import "path/filepath"

// birthOf knows a file only by its place.
func birthOf(path string) string {
	absolute, _ := filepath.Abs(path) // without it, no copy is noticed
	return absolute
}

// lastChangeOf is not needed where each process is a boot.
func lastChangeOf(string) string { return "" }
