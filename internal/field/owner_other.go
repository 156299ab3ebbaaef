//go:build !unix

package field

// returnFiles is not needed where a new file takes its folder's permissions.
func (*folder) returnFiles() {}
