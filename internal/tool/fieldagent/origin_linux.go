package fieldagent

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf returns what a file keeps for life and a copy cannot have: the time of its
// creation or, on a file system that records none, its inode.
func birthOf(path string) string {
	var s unix.Statx_t
	switch {
	case unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_INO, &s) != nil:
		return ""
	case s.Mask&unix.STATX_BTIME != 0:
		return fmt.Sprint(s.Btime.Sec, ".", s.Btime.Nsec)
	}
	return fmt.Sprint(s.Ino)
}

// lastChangeOf returns a file's ctime, which no program that overwrites the file can keep.
func lastChangeOf(path string) string {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Ctim.Nano())
}
