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

func packPositions(positions []uint32) []byte {
	size, width := PositionBytes(len(positions)), positionBits(len(positions))
	b := append(make([]byte, 0, size+4), positionsFormat)
	held, count := uint64(0), 0
	for _, at := range positions {
		if held, count = held|uint64(at)<<count, count+width; count >= 32 {
			b, held, count = binary.LittleEndian.AppendUint32(b, uint32(held)), held>>32, count-32
		}
	}
	return binary.LittleEndian.AppendUint32(b, uint32(held))[:size]
}

func unpackPositions(b []byte, records int) ([]uint32, error) {
	positions := make([]uint32, records)
	if len(b) == 3*records {
		for i := range positions {
			positions[i] = uint32(b[3*i])<<16 | uint32(b[3*i+1])<<8 | uint32(b[3*i+2])
		}
		return positions, nil
	}
	if len(b) != PositionBytes(records) || b[0] != positionsFormat {
		return nil, errors.New("block has the wrong number of positions, or they are of a later format")
	}
	held, count, width := uint32(0), 0, positionBits(records)
	for i := range positions {
		for ; count < width; count += 8 {
			held, b = held|uint32(b[1])<<count, b[1:]
		}
		positions[i], held, count = held&(1<<width-1), held>>width, count-width
	}
	return positions, nil
}
