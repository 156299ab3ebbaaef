package picture

import (
	"slices"
	"sync"
)

// formerEditions are those that a long read may still be going on under. The one last used comes first.
type formerEditions struct {
	mu   sync.Mutex
	kept []*edition
}

func (f *formerEditions) add(e *edition) {
	const most = 16
	f.mu.Lock()
	defer f.mu.Unlock()
	f.kept = slices.Insert(f.kept[:min(len(f.kept), most-1)], 0, e)
}

func (f *formerEditions) find(version string) *edition {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.kept, func(e *edition) bool { return e.policy.Version == version })
	if i < 0 {
		return nil
	}
	e := f.kept[i]
	f.kept = slices.Insert(slices.Delete(f.kept, i, i+1), 0, e)
	return e
}
