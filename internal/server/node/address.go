package node

import (
	"net"

	"example.org/entente/internal/platform/host"
)

// reachable returns where to listen so that other machines can reach an address. Debian and
// Ubuntu map a machine's own name to 127.0.1.1, where nobody else could.
func reachable(address string) string { return reachableBy(net.LookupIP, address) }

func reachableBy(lookUp func(string) ([]net.IP, error), address string) string {
	name, port, err := net.SplitHostPort(address)
	if err != nil || name == "" || host.IsLoopback(name) {
		return address
	}
	if found, _ := lookUp(name); len(found) > 0 && found[0].IsLoopback() { // Listen reports a name that is not found
		return ":" + port
	}
	return address
}
