package column

import (
	"golang.org/x/sys/cpu"

	"example.org/entente/internal/model/record"
)

// hasKernels says whether the processor can run kernel_amd64.s. All that have these two have LZCNT too.
var hasKernels = cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// The assembler sees only constants of this package.
const noEarliestTick, noReadingClock = record.NoEarliest, record.NoReading //nolint:unused // it uses them

// Each kernel is the loop of the same name in passes.go, in under half the instructions. Where
// that would fail, it returns false or -1, or else leaves the failure for overrun to find.

//go:noescape
func castKernel(d *decoder) bool

//go:noescape
func runsKernel(d *decoder, end, records int) int

//go:noescape
func pointsKernel(d *decoder) bool

//go:noescape
func stampsKernel(d *decoder) bool

//go:noescape
func knownValuesKernel(d *decoder, cells []cell, scaled bool) int
