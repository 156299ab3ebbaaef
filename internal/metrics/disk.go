package metrics

import "entente/internal/host"

func diskSpace(dir string) (free, size float64, ok bool) {
	f, s := host.Dir(dir).Space()
	return float64(f), float64(s), s > 0
}
