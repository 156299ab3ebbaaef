//go:build !linux

package host

func (osFile) Uncache(int64) error { return nil }
