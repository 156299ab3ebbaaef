//go:build !amd64

package column

// Only amd64 has kernels; see kernel_amd64.go.
const hasKernels = false

var (
	castKernel, pointsKernel, stampsKernel func(*decoder) bool
	runsKernel                             func(*decoder, int, int) int
	knownValuesKernel                      func(*decoder, []cell, bool) int
)
