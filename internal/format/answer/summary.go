package answer

import "maps"

// OnSummary reports whether the answer rests on some network's summary.
func (f Freshness) OnSummary() bool {
	for _, point := range f.Imports {
		if point.Summary {
			return true
		}
	}
	return false
}

// Unpictured returns the freshness of verdicts that were reached otherwise than the
// picture's: from records alone, or under another treaty. No summary vouches for those.
func (f Freshness) Unpictured() Freshness {
	f.Imports = maps.Clone(f.Imports)
	for network, point := range f.Imports {
		if point.Summary {
			point.PictureAsOf, point.UrgentAsOf, point.PictureEra = nil, nil, ""
			f.Imports[network] = point
		}
	}
	return f
}
