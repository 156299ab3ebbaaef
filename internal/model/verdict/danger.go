package verdict

import "example.org/entente/internal/model/treaty"

// RankOfDanger is the rank of a settled fact that is queued for a danger which is no input of its own. terms may be nil.
func RankOfDanger(terms *treaty.Treaty, kind string) int {
	if terms.Urgent(kind) {
		return int(1 + rankHazard + rankUrgent)
	}
	return int(1 + rankHazard)
}

// RanksRulings reports whether a rank is raised for a ruling that is pending, opposed or reopened.
func RanksRulings(rank int) bool { return rank/int(rankRulings)%2 == 1 }
