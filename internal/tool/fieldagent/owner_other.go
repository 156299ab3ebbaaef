//go:build !unix

package fieldagent

// returnFiles is not needed where a new file takes its folder's permissions.
func (*folder) returnFiles() {}
