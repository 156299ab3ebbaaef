package clones

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/host"
)

// journalFile is a series of runs, each in CBOR after its length and CRC-32.
const journalFile = "clones-1"

// A journal keeps the pending runs on disk. It is not safe for concurrent use.
type journal struct {
	disk host.Disk
	file host.File // nil if it must be written again
	size int64
	runs int
}

// read returns the runs up to any damage. A store that has started takes the rest from its peers, as after an old disk.
func (j *journal) read() []*run {
	frames, _ := host.ReadFile(j.disk, journalFile)
	return readFrames(frames)
}

// isStale reports whether the file must be written again, or had better be, if so many runs are pending.
func (j *journal) isStale(pending int) bool {
	const slack = 4 << 10
	return j.file == nil || j.runs > 2*pending+slack
}

// replace syncs a new file, which has only these runs.
func (j *journal) replace(all []*run) error {
	j.close()
	file, err := j.disk.Create(journalFile + ".new")
	if err != nil {
		return err
	}
	j.file, j.size, j.runs = file, 0, 0
	if err = j.append(all); err != nil {
		return err
	}
	if err = errors.Join(j.disk.Rename(journalFile+".new", journalFile), j.disk.Sync()); err != nil {
		j.close()
	}
	return err
}

// append syncs some more runs.
func (j *journal) append(more []*run) error {
	frames := framesOf(more)
	_, err := j.file.WriteAt(frames, j.size)
	if err == nil {
		err = j.file.Sync()
	}
	if j.size, j.runs = j.size+int64(len(frames)), j.runs+len(more); err != nil {
		j.close()
	}
	return err
}

func (j *journal) close() {
	if j.file != nil {
		_ = j.file.Close() // all that it has is written again
		j.file = nil
	}
}

func framesOf(all []*run) (frames []byte) {
	for _, r := range all {
		body := wire.MustMarshal(r)
		frames = binary.BigEndian.AppendUint32(frames, uint32(len(body)))
		frames = append(binary.BigEndian.AppendUint32(frames, crc32.ChecksumIEEE(body)), body...)
	}
	return frames
}

// readFrames stops at damage.
func readFrames(frames []byte) (all []*run) {
	const head = 8
	for len(frames) >= head && int64(binary.BigEndian.Uint32(frames)) <= int64(len(frames)-head) {
		r, end := new(run), head+int(binary.BigEndian.Uint32(frames))
		if crc32.ChecksumIEEE(frames[head:end]) != binary.BigEndian.Uint32(frames[4:]) || wire.Unmarshal(frames[head:end], r) != nil || len(r.Marks) == 0 {
			break
		}
		all, frames = append(all, r), frames[end:]
	}
	return all
}
