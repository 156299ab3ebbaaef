package host

import "golang.org/x/sys/unix"

func (f osFile) Uncache(from int64) error {
	// The kernel keeps any page that the range covers only in part.
	const largestPage = 2 << 20
	return unix.Fadvise(int(f.Fd()), from/largestPage*largestPage, 0, unix.FADV_DONTNEED)
}
