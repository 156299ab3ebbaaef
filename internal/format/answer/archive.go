package answer

import "fmt"

// Loaded is what came of restoring a backup, or of importing a carried archive.
type Loaded struct {
	Added     int64    `json:"added" doc:"Records that the network lacked, and now has on a majority of replicas."`
	Held      int64    `json:"held" doc:"Records that it had already."`
	Documents int      `json:"documents" doc:"Documents that it lacked."`
	Lacking   int64    `json:"lacking" doc:"Records that the archive's maker signed for, and that the network still lacks."`
	Unvouched int64    `json:"unvouched,omitempty" doc:"Records in this network's name that it lacks, and that were left out because a stolen key sealed them."`
	Refused   []string `json:"refused,omitempty" doc:"Why blocks or inventories were left out. The rest is loaded all the same."`
	Order     string   `json:"order,omitempty" doc:"For a carried archive, how well the two networks' reports can be put in order."`
}

// Shortfall says why the network does not now hold all that the archive's maker did.
func (l *Loaded) Shortfall() error {
	switch {
	case len(l.Refused) > 0:
		return fmt.Errorf("part of it was refused, and the rest is loaded: %s", l.Refused[0])
	case l.Lacking > l.Unvouched: // those were in it
		return fmt.Errorf("%d records that its maker holds are in neither it nor this network; have it exported with --all", l.Lacking-l.Unvouched)
	}
	return nil
}

// Add counts in what came of another part of the archive.
func (l *Loaded) Add(more Loaded) {
	const mostReasons = 20
	l.Added, l.Held, l.Lacking = l.Added+more.Added, l.Held+more.Held, l.Lacking+more.Lacking
	l.Documents, l.Unvouched = l.Documents+more.Documents, l.Unvouched+more.Unvouched
	l.Refused = append(l.Refused, more.Refused[:min(len(more.Refused), mostReasons-len(l.Refused))]...)
	if more.Order != "" {
		l.Order = more.Order
	}
}
