package metrics

import "golang.org/x/sys/unix"

// diskSpace returns the bytes that an ordinary user may still write, and those in all.
func diskSpace(dir string) (free, size float64, ok bool) {
	var fs unix.Statfs_t
	err := unix.Statfs(dir, &fs)
	return float64(fs.Bavail) * float64(fs.Frsize), float64(fs.Blocks) * float64(fs.Frsize), err == nil
}
