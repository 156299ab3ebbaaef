package picture

import (
	"cmp"
	"slices"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/storage/run"
)

// manyRuns are merged even in a rush.
const manyRuns = 6

// mostMerged bounds a merge, which is made in memory.
func (p *partition) mostMerged() int { return p.picture.CacheBytes / 2 }

// Tend keeps a partition's runs few and its restart short. With tidy it spends more, for a
// store that has time: it leaves nothing to replay or judge and little on the disk that is spent, and maps the cold claims.
func (p *Partition) Tend(tidy bool) error {
	if p.open(); tidy || p.worthJudging() {
		p.Settle()
	}
	defer p.tending.take()()
	return p.attempt(func() error {
		generation := p.generation.Load()
		if tidy || p.worthPulling() {
			if _, err := p.catchUp(); err != nil {
				return err
			}
		}
		if tidy {
			p.flushIfLarge()
		}
		if err := cmp.Or(p.mergeLayers(generation, tidy), p.mergeVerdictRuns(generation, tidy), p.mergeGuests(generation, tidy)); err != nil {
			return err
		}
		if tidy {
			if err := p.mapCold(generation); err != nil {
				return err
			}
		}
		return p.checkpoint(tidy)
	})
}

// backlog returns how many records the logs hold that the partition has not seen.
func (p *partition) backlog() int {
	if p.picture.Logs == nil {
		return 0
	}
	lacking, _ := p.behind(p.picture.Logs.Frontier(p.number))
	return frontier.Count(lacking)
}

func (p *partition) worthPulling() bool { return p.backlog() >= 32*p.picture.FewRecords }

// worthJudging reports whether a few records have come for each claim that the last settle judged again. Then
// verdicts keep up with a rush of new facts, and a rush on the same facts is not judged over and over.
func (p *partition) worthJudging() bool {
	const recordsPerClaim = 4
	backlog := p.backlog()
	p.mu.Lock()
	defer p.mu.Unlock()
	return backlog+p.unjudged >= max(recordsPerClaim*p.rework, 2*p.picture.FewRecords)
}

// Untended reports whether Tend may have something to do. It touches no disk.
func (p *Partition) Untended(tidy bool) bool {
	if !p.opened.Load() || tidy && p.backlog() > 0 || p.worthPulling() || p.worthJudging() {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if tidy {
		return len(p.layers) > 0 || p.isWorthAFile() || p.unsaved
	}
	return p.unsaved || len(p.verdictSet.verdictRuns) >= manyRuns || p.guests.areMany()
}

// isWorthAFile also counts the logs, since a replay reads a block of each, however little is in it.
func (p *partition) isWorthAFile() bool {
	const manyLogs = 24
	logs := 0
	for _, t := range p.recent {
		logs += len(t.spans)
	}
	return logs >= manyLogs || p.recentBytes() >= p.picture.RecentBytes/2
}

// flushIfLarge leaves alone a partition that is so small that replaying all of it is quicker than opening a file.
func (p *partition) flushIfLarge() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.layers) > 0 || p.isWorthAFile() {
		p.flush()
	}
}

// byOrigin returns the layers, held, from the smallest.
func (p *partition) byOrigin() map[string][]*layer {
	p.mu.Lock()
	layers := slices.Clone(hold(p.layers))
	p.mu.Unlock()
	slices.SortFunc(layers, func(a, b *layer) int { return cmp.Compare(a.Size(), b.Size()) })
	origins := map[string][]*layer{}
	for _, l := range layers {
		origins[l.Origin] = append(origins[l.Origin], l)
	}
	return origins
}

func (p *partition) mergeLayers(generation uint64, tidy bool) (err error) {
	// In a rush each claim is rewritten once for each sixfold growth.
	least, ratio := manyRuns, 2
	if tidy {
		least, ratio = 2, 8
	}
	for _, layers := range p.byOrigin() {
		for from, to := 0, 0; from < len(layers) && err == nil; from = to {
			size := layers[from].Size()
			for to = from + 1; to < len(layers) && layers[to].Size() <= max(ratio*size, p.picture.SmallRun) && size+layers[to].Size() <= p.mostMerged(); to++ {
				size += layers[to].Size()
			}
			if to-from >= least {
				err = p.merge(generation, layers[from:to])
			}
		}
		release(layers)
	}
	return err
}

func lastSerial(layers []*layer) (serial uint64) {
	for _, l := range layers {
		serial = max(serial, l.Serial)
	}
	return serial
}

func (p *partition) merge(generation uint64, layers []*layer) error {
	b := builders.Take()
	defer builders.GiveBack(b)
	err := b.Merge(runsOf(layers))
	merged := b.Finish(p.picture.dir)
	if err != nil {
		merged.Release()
		return err
	}
	unchecked := slices.ContainsFunc(layers, func(l *layer) bool { return l.Unchecked })
	return p.replace(generation, layers, []*layer{{
		p.spill(merged), contents{Origin: layers[0].Origin, Spans: coverageOf(layers).spans(), Serial: lastSerial(layers), Unchecked: unchecked},
	}}, false)
}

// replace puts layers in the place of others that hold the same. Those with no serial get the next. The caller has the turn to tend.
// A layer that was rebuilt may have an old one's bytes, but no longer the neighbour whose claims that one's cold maps relied on.
func (p *partition) replace(generation uint64, old, fresh []*layer, rebuilt bool) error {
	p.mu.Lock()
	if p.generation.Load() != generation {
		p.mu.Unlock()
		release(fresh)
		return errReset
	}
	for _, l := range fresh {
		if l.Serial == 0 {
			p.serial++
			l.Serial = p.serial
		}
	}
	p.layers = append(slices.DeleteFunc(slices.Clone(p.layers), func(l *layer) bool { return slices.Contains(old, l) }), fresh...)
	var void []*run.Run
	if p.unsaved = true; rebuilt {
		void = p.voidCold()
	}
	p.mu.Unlock()
	release(old)
	release(void)
	return nil
}

func (p *partition) mergeVerdictRuns(generation uint64, tidy bool) error {
	p.mu.Lock()
	verdictRuns := len(p.verdictSet.verdictRuns)
	p.mu.Unlock()
	if verdictRuns < 2 || verdictRuns < manyRuns && !tidy {
		return nil
	}
	defer p.settling.take()()
	p.mu.Lock()
	before := p.verdictSet
	hold(before.verdictRuns)
	p.mu.Unlock()
	d, err := p.tidied(before, p.mostMerged())
	if err == nil && d != before {
		err = p.install(generation, d, nil)
	}
	if err == nil {
		release(d.verdictRuns)
	}
	return err
}
