package host

import "golang.org/x/sys/unix"

// Space returns the bytes that an ordinary user may still write on the directory's
// file system, and those in all. Both are zero if they are not known.
func (d Dir) Space() (free, size int64) {
	var fs unix.Statfs_t
	if unix.Statfs(string(d), &fs) != nil {
		return 0, 0
	}
	return int64(fs.Bavail) * int64(fs.Frsize), int64(fs.Blocks) * int64(fs.Frsize) //nolint:unconvert // Frsize is narrower on 32-bit machines
}
