package host

import "net"

// IsLoopback reports whether a host name or IP address can mean only this machine.
func IsLoopback(name string) bool { return name == "localhost" || net.ParseIP(name).IsLoopback() }
