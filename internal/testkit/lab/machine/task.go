package machine

import (
	"context"
	"time"

	"example.org/entente/internal/testkit/linksim"
)

// A Host carries out tasks on one computer: this one, or one across a network.
type Host interface {
	Do(context.Context, Task) (Meter, error)
}

// A Verb is one of the fixed things that a machine can be asked to do.
type Verb string

// Verbs on a node, which Task.Name names.
const (
	Install Verb = "install" // write its folder from Files, and provision a store's new data directory
	Declare Verb = "declare" // take on an installed node, which listens on Address and whose clock is in Slot
	Start   Verb = "start"   // run it, and wait until it listens
	Kill    Verb = "kill"
	Pause   Verb = "pause"
	Resume  Verb = "resume"  // end a pause or a freeze
	Freeze  Verb = "freeze"  // pause it with its clocks stopped, until Duration has passed
	Skew    Verb = "skew"    // make its wall clock wrong by Duration
	Drift   Verb = "drift"   // make its clocks gain Number parts in a million
	Isolate Verb = "isolate" // stall what it sends to Addresses, and nothing else
	Fill    Verb = "fill"    // fail its disk writes while Number is not 0
	Profile Verb = "profile" // profile its processor use under the name Label, until that is empty

	// These need the node to be stopped, or for Snapshot at least paused.
	Wipe     Verb = "wipe"     // empty its data directory
	Snapshot Verb = "snapshot" // copy its data directory aside
	Rollback Verb = "rollback" // put that copy back
	Damage   Verb = "damage"   // flip bits in, truncate or delete files chosen by the seed Number

	DamageDocuments Verb = "damage-documents" // the same, to its file of documents alone
)

// Verbs on a link, which Task.Name names.
const (
	Wire    Verb = "wire" // create or replace it, cut, from Address to Addresses[0], with the quality Link
	Cut     Verb = "cut"
	Silence Verb = "silence" // cut only the direction that leads away from Side
	Spoil   Verb = "spoil"   // give it the linksim.Flaw that is Number
	Heal    Verb = "heal"
)

// Verbs on the whole machine.
const (
	Hold    Verb = "hold"    // stall all clock readings until the next Advance
	Advance Verb = "advance" // make Duration pass
	Measure Verb = "measure" // fill in the Meter
	Sample  Verb = "sample"  // the same, without the sizes of the disks, which are slow to find
)

// A Task is a verb and the fields that it reads.
type Task struct {
	Verb      Verb
	Name      string
	Network   string            `cbor:",omitempty"` // of the node
	Label     string            `cbor:",omitempty"`
	Duration  time.Duration     `cbor:",omitempty"`
	Number    int64             `cbor:",omitempty"`
	Slot      int               `cbor:",omitempty"`
	Address   string            `cbor:",omitempty"`
	Addresses []string          `cbor:",omitempty"`
	Files     map[string][]byte `cbor:",omitempty"`
	Store     bool              `cbor:",omitempty"`
	Side      linksim.Side      `cbor:",omitempty"`
	Link      *linksim.Profile  `cbor:",omitempty"`
}

// A Meter is the state of a machine's nodes and links, by name.
type Meter struct {
	Nodes map[string]Usage     `json:"nodes"`
	Links map[string]LinkMeter `json:"links"`
}

// A State is how a node's process is doing.
type State string

// The states.
const (
	Running State = "running"
	Paused  State = "paused"
	Stopped State = "stopped" // killed by a task, or not yet started
	Crashed State = "crashed" // exited by itself
)

// Usage is what a node's present process has used. Sizes are bytes.
type Usage struct {
	State      State         `json:"state"`
	CPU        time.Duration `json:"cpu_ns"`
	Queued     time.Duration `json:"queued_ns"` // for which its threads were ready, and had no core
	Blocked    int           `json:"blocked"`   // how many of its threads wait for a disk just now
	Cores      int           `json:"cores"`     // its share of the machine
	Memory     int64         `json:"memory"`
	PeakMemory int64         `json:"peak_memory"`
	Disk       int64         `json:"disk"`
	LastWords  string        `json:"last_words,omitempty"` // the end of a crashed node's log
}

// A LinkMeter is a link's state, and the bytes that each end has sent.
type LinkMeter struct {
	Up    bool     `json:"up"`
	Bytes [2]int64 `json:"bytes"`
}
