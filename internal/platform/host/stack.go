package host

// GrowStack gives a new goroutine, in one step, the stack that a call to another
// node will need. Each later doubling would have to walk every frame by then on
// it, and for short goroutines that was a twentieth of a busy store's work.
//
//go:noinline
func GrowStack() {
	var room [12 << 10]byte
	keep(room[:])
}

//go:noinline
func keep([]byte) {}
