package block

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// positionsFormat begins a block's positions. Those of release 0.1.0 have no such byte, and are
// known by their length: three big-endian bytes for each record, which is always more.
const positionsFormat = 2

func positionBits(records int) int { return bits.Len(uint(max(records, 1) - 1)) }

// PositionBytes returns the size of the positions of so many records.
func PositionBytes(records int) int { return 1 + (records*positionBits(records)+7)/8 }

func unpackPositions(b []byte, records int) ([]uint32, error) {
	if len(b) == 3*records {
		positions := make([]uint32, records)
		for i := range positions {
			positions[i] = uint32(b[3*i])<<16 | uint32(b[3*i+1])<<8 | uint32(b[3*i+2])
		}
		return positions, nil
	}
	if len(b) != PositionBytes(records) || b[0] != positionsFormat {
		return nil, errors.New("block has the wrong number of positions, or they are of a later format")
	}
	return unpackBits(b[1:], records, positionBits(records)), nil
}

func packPositions(positions []uint32) []byte {
	return appendBits(append(make([]byte, 0, PositionBytes(len(positions))+4), positionsFormat), positions, positionBits(len(positions)))
}

// appendBits packs numbers of one width, from the lowest bit up.
func appendBits(b []byte, numbers []uint32, width int) []byte {
	size, held, count := len(b)+(len(numbers)*width+7)/8, uint64(0), 0
	for _, n := range numbers {
		if held, count = held|uint64(n)<<count, count+width; count >= 32 {
			b, held, count = binary.LittleEndian.AppendUint32(b, uint32(held)), held>>32, count-32
		}
	}
	return binary.LittleEndian.AppendUint32(b, uint32(held))[:size]
}

// unpackBits takes bytes that are enough for n numbers.
func unpackBits(b []byte, n, width int) []uint32 {
	numbers, held, count := make([]uint32, n), uint32(0), 0
	for i := range numbers {
		for ; count < width; count += 8 {
			held, b = held|uint32(b[0])<<count, b[1:]
		}
		numbers[i], held, count = held&(1<<width-1), held>>width, count-width
	}
	return numbers
}
