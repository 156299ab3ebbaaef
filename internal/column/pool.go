package column

import "sync"

// A decoderPool reuses decoders, whose buffers grow to tens of megabytes. A
// sync.Pool alone keeps one for each processor and loses them at collections, so
// that a quarter of all that a merge allocated was these buffers growing again.
// So they are held here while any is in use, and left to the collector only after.
type decoderPool struct {
	mu    sync.Mutex
	spare []*decoder
	inUse int
	idle  sync.Pool
}

var decoders decoderPool

func (p *decoderPool) take() *decoder {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inUse++
	if last := len(p.spare) - 1; last >= 0 {
		d := p.spare[last]
		p.spare[last], p.spare = nil, p.spare[:last]
		return d
	}
	if d, ok := p.idle.Get().(*decoder); ok {
		return d
	}
	return new(decoder)
}

func (p *decoderPool) giveBack(d *decoder) {
	const mostSpare = 4
	// Records are full of pointers, which every collection would follow.
	if cap(d.run) > MaxRecords/4 {
		d.run = nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inUse, p.spare = p.inUse-1, append(p.spare, d)
	for n := len(p.spare); n > 0 && (p.inUse == 0 || n > mostSpare); n-- {
		p.idle.Put(p.spare[n-1])
		p.spare[n-1], p.spare = nil, p.spare[:n-1]
	}
}
