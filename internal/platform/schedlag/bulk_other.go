//go:build !linux

package schedlag

// Bulk does nothing here.
func Bulk() (done func()) { return func() {} }
