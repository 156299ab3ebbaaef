package store

import "time"

// A linkWatch is what upkeep knows of the link to one partner.
type linkWatch struct {
	up       bool
	calm     time.Time // since when it has been up, with no merge
	unfenced bool
}

// tendFences keeps what a partner got before its link was lost from being joined to what it
// lacks, until it has had time to fetch that. See journal/later-storms.md.
func (u *upkeep) tendFences(now time.Time) {
	const calmEnough = time.Minute
	s := u.store
	for _, partner := range s.Board.State().Partners() {
		was, up := u.links[partner], len(s.Routes.Gateways(partner)) > 0
		link := linkWatch{up: up, calm: now}
		switch {
		case was.up && !up:
			// The partner has some of the tail. If that cannot be packed now, the next merge is only slower.
			if records, _ := s.ledger.Tail(); records > 0 && !s.activity.merging() {
				_ = s.ledger.Flush()
			}
			s.ledger.Fence(partner)
		case was.up && !s.activity.merging():
			if link = was; !link.unfenced && now.Sub(link.calm) > calmEnough {
				s.ledger.Unfence(partner)
				link.unfenced = true
			}
		}
		u.links[partner] = link
	}
}
