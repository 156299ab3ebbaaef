//go:build !linux

package host

// OpenFiles knows no limit here, and returns that of macOS.
func OpenFiles() int { return 10_240 }
