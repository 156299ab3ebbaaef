//go:build !linux

package host

// Space is known only on Linux.
func (Dir) Space() (free, size int64) { return 0, 0 }
