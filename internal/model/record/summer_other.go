//go:build !amd64

package record

// sumKernel does nothing here; see summer_amd64.go.
func sumKernel([]Record, *Sum, *Sum, *[2]spelling, int) int { return 0 }
