package record

// sumKernel gives the Sums of records from the front of a fact, and returns how many. It stops at one that has an Extra, or whose
// spelling is not of 65 to 128 bytes. Each buffer holds the fact's key, which ends at text. It takes a third of Sum's instructions.
//
//go:noescape
func sumKernel(fact []Record, sums *Sum, total *Sum, buffers *[2]spelling, text int) int
