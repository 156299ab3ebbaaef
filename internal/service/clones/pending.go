package clones

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/platform/host"
)

// pendingFile is a series of runs, each in CBOR after its length and CRC-32. It is not synced at each look: it outlasts
// the process, and a machine that loses power may lose its last half minute.
const pendingFile = "clones-1"

// Beyond fewPending streams, those that are saved are forgotten. Beyond mostPending, any are.
const (
	fewPending  = 16 << 10
	mostPending = 64 << 10
)

// pending has the last report of each stream that a replica has let through, and that may not be saved yet.
type pending struct {
	disk host.Disk

	mu      sync.Mutex
	last    map[stream]*run // nil until the file has been read
	order   []stream        // in which they are next looked for among the saved
	file    host.File       // nil if it must be written again
	size    int64
	written int // runs
}

// admit remembers some runs, but for those that it refuses.
func (p *pending) admit(all []*run, refuse func(_ *run, why string), isSaved func(*run) bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.open(); err != nil {
		return err
	}
	var frames []byte
	for _, r := range all {
		var last mark
		if known := p.last[r.Stream]; known != nil {
			last = known.last()
		}
		if why := r.refusal(last); why != "" {
			refuse(r, why)
		} else if next := r.last(); next.Seq > last.Seq {
			kept := &run{Stream: r.Stream, Boot: r.Boot, Authority: r.Authority, Level: r.Level, Marks: []mark{next}}
			p.keep(kept)
			frames, p.written = appendFrame(frames, kept), p.written+1
		}
	}
	for tries := 2 * len(all); tries > 0 && len(p.order) > fewPending; tries-- {
		oldest := p.order[0]
		if p.order = p.order[1:]; len(p.order) >= mostPending || isSaved(p.last[oldest]) {
			delete(p.last, oldest)
		} else {
			p.order = append(p.order, oldest)
		}
	}
	return p.write(frames)
}

func (p *pending) keep(r *run) {
	if p.last[r.Stream] == nil {
		p.order = append(p.order, r.Stream)
	}
	p.last[r.Stream] = r
}

// open reads the file once, and writes it again if it has failed or is mostly out of date.
func (p *pending) open() error {
	if p.last == nil {
		frames, _ := host.ReadFile(p.disk, pendingFile) // a bad sector must not stop every later report
		p.last = map[stream]*run{}
		for r, rest := readFrame(frames); r != nil; r, rest = readFrame(rest) {
			p.keep(r)
		}
	}
	if p.file != nil && p.written < len(p.order)+mostPending {
		return nil
	}
	p.close()
	var frames []byte
	for _, s := range p.order {
		frames = appendFrame(frames, p.last[s])
	}
	file, err := p.disk.Create(pendingFile + ".new")
	if err != nil {
		return err
	}
	p.file, p.size, p.written = file, 0, len(p.order)
	if err = p.write(frames); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = errors.Join(p.disk.Rename(pendingFile+".new", pendingFile), p.disk.Sync())
	}
	if err != nil {
		p.close()
	}
	return err
}

func (p *pending) write(frames []byte) (err error) {
	if len(frames) > 0 {
		_, err = p.file.WriteAt(frames, p.size)
	}
	if p.size += int64(len(frames)); err != nil {
		p.close()
	}
	return err
}

func (p *pending) close() {
	if p.file != nil {
		_ = p.file.Close() // all that it has is written again
		p.file = nil
	}
}

func appendFrame(dst []byte, r *run) []byte {
	body := wire.MustMarshal(r)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(body)), body...)
}

// readFrame returns nil at the end, or at damage.
func readFrame(frames []byte) (r *run, rest []byte) {
	const head = 8
	if len(frames) < head || int64(binary.BigEndian.Uint32(frames)) > int64(len(frames)-head) {
		return nil, nil
	}
	end := head + int(binary.BigEndian.Uint32(frames))
	if r = new(run); crc32.ChecksumIEEE(frames[head:end]) != binary.BigEndian.Uint32(frames[4:]) || wire.Unmarshal(frames[head:end], r) != nil || len(r.Marks) == 0 {
		return nil, nil
	}
	return r, frames[end:]
}
