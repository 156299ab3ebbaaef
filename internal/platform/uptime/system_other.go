//go:build !linux

package uptime

func system() (Reading, bool) { return Reading{}, false }
