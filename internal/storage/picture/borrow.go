package picture

import (
	"slices"

	"example.org/entente/internal/storage/run"
)

// An Offer is one replica's newest verdicts in a partition, for another that has yet to judge the same claims.
// That takes a row only if two replicas offer it alike. See journal/two-work-and-one-borrows.md.
type Offer struct {
	Policy uint64   // see ofRows
	Runs   [][]byte // the oldest first
	Hosts  uint64   `cbor:",omitempty"` // the hash of the policy that all its hosts have been judged under
	Whole  bool     `cbor:",omitempty"` // it has no older run
}

// ofRows returns a hash of all that a row depends on besides its claims. A row says whether the next rule would change it.
func (f *fingerprint) ofRows() uint64 { return f.hash + f.Next }

// Unjudged returns the size of the runs that await judgement, if that is enough to borrow verdicts for. It touches no disk.
func (p *Partition) Unjudged() (bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.allLayers() {
		if l.Serial > p.verdictSet.Serial {
			bytes += l.Size()
		}
	}
	if bytes < 32*p.picture.FewRecords {
		return 0
	}
	return bytes
}

// Offer returns as many of the newest verdict runs as a replica with so much Unjudged could have a use for. It judges nothing.
func (p *Partition) Offer(unjudged int) (o Offer, _ error) {
	p.mu.Lock()
	d := p.verdictSet
	hold(d.verdictRuns)
	p.mu.Unlock()
	defer release(d.verdictRuns)
	if d.Fingerprint == nil {
		return o, nil
	}
	o.Policy = d.Fingerprint.ofRows()
	if hosts := &d.Groups.Agendas[Claims]; hosts.Fingerprint != nil && !hosts.Mixed {
		o.Hosts = hosts.Fingerprint.hash
	}
	room := min(8*unjudged+p.picture.SmallRun, p.picture.CacheBytes/8)
	for _, r := range slices.Backward(d.verdictRuns) {
		if room -= r.Size(); room < 0 {
			break
		}
		b, err := r.Bytes()
		if err != nil {
			return Offer{}, err
		}
		o.Runs = slices.Insert(o.Runs, 0, b)
	}
	o.Whole = len(o.Runs) == len(d.verdictRuns)
	return o, nil
}

// SettleBeside is SettleAhead, but does not judge a fact for which two other replicas give the same row, on the claims
// that this one holds and under its policy. It returns how many it was spared.
func (p *Partition) SettleBeside(a, b Offer) (borrowed int64) {
	p.note(p.attempt(func() error {
		generation, err := p.catchUp()
		if err != nil {
			return err
		}
		from := new(lenders)
		for i, o := range [...]Offer{a, b} {
			from[i].Offer = o
			for _, bytes := range o.Runs {
				r := p.picture.load(bytes)
				if r == nil {
					from[i].runs, from[i].loaded, from[i].Whole = nil, nil, false // an older run may have a row that this one replaced
					continue
				}
				defer r.Release()
				from[i].runs, from[i].loaded = append(from[i].runs, r.Scan()), append(from[i].loaded, r)
			}
		}
		h := &refreshPass{edition: p.edition(), lenders: from}
		d, err := p.advance(generation, h)
		if err == nil {
			release(d.verdictRuns)
			p.judgeAhead(from)
			borrowed = h.borrowed + from[0].taken
			_ = from[0].runs.Close()
			_ = from[1].runs.Close()
		}
		return err
	}))
	return borrowed
}

// lenders are two offers, as a refresh pass goes through them.
type lenders [2]lender

type lender struct {
	Offer
	loaded []*run.Run
	own    int   // of the cursors, which are of the borrower's runs
	taken  int64 // rows of hosts
	runs   run.Cursors
	row    row
}

// borrow fills h.now from the lenders, and reports whether it could.
func (h *refreshPass) borrow(key run.Key, label uint64) bool {
	if h.lenders == nil {
		return false
	}
	for i := range h.lenders {
		l := &h.lenders[i]
		c := unlessEmpty(l.runs.Find(key))
		if l.Policy != h.edition.fingerprint.ofRows() || c == nil || c.Label != label {
			return false
		}
		if l.row.read(c); l.runs.Err() != nil {
			return false
		}
	}
	agreed := &h.lenders[0].row
	if !agreed.agrees(&h.lenders[1].row) {
		return false
	}
	h.now.outcome, h.now.authorities = agreed.outcome, append(h.now.authorities[:0], agreed.authorities...)
	h.borrowed++
	return true
}
