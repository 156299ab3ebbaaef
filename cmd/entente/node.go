package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("node", groupGovern, "List, add, drain, replace and move stores and gateways, and change their keys.", &nodeCmd{})
}

type nodeCmd struct {
	List      nodeListCmd      `cmd:"" help:"Show the nodes, their share of the partitions, and whether any are moving."`
	Add       nodeAddCmd       `cmd:"" help:"Add the nodes of a file, and publish the new map."`
	Drain     nodeDrainCmd     `cmd:"" help:"Publish a map without some nodes."`
	Replace   nodeReplaceCmd   `cmd:"" help:"Drain one node and add others, in one map."`
	Move      nodeMoveCmd      `cmd:"" help:"Give nodes new addresses, with their disks."`
	Rebalance nodeRebalanceCmd `cmd:"" help:"Even out the stores' shares of the partitions, or change the number of replicas."`
	Rekey     nodeRekeyCmd     `cmd:"" help:"Give a node a new key."`
	Retire    nodeRetireCmd    `cmd:"" help:"Shut out a drained node, or the old keys of a rekeyed one."`
	Salvage   nodeSalvageCmd   `cmd:"" help:"Write all that a stopped store holds to a file, for 'entente restore'."`
}

func (*nodeCmd) Help() string {
	return `Maps take effect one at a time, while the network runs, and only once enough of their stores are running. Keep a drained store running until 'node list' shows that it has handed over.

Examples:

  entente node add norvale more.toml
  entente node drain norvale store-2
  entente node list norvale
  entente node retire norvale store-2`
}

// remap signs and publishes the next map, and says what it moves.
func (g *governed) remap(ctx context.Context, how remapFlags, plan func(*admin.Network) (admin.Change, error)) error {
	var outage admin.Outage
	if !g.Offline {
		if err := g.read(ctx, func(s *admin.Session) (err error) {
			outage, err = s.Outage(ctx)
			return err
		}); err != nil {
			return err
		}
	}
	if outage.NoMajority != "" {
		return fmt.Errorf("nothing was changed, as the move could never finish: %s", outage.NoMajority)
	}
	down := outage.Down
	act := func(n *admin.Network) (string, error) {
		before := n.State.LatestMap()
		// Replicas that a waiting map only promises can be given up. Offline, it may have begun unseen.
		held := len(before.Replicas(0))
		if !g.Offline {
			held = min(held, len(n.State.Map(n.State.Home()).Replicas(0)))
		}
		change, err := plan(n)
		// Offline, a store that self-repair has emptied is taken to be dead still, until a rebalancing.
		if change.Down = down; g.Offline && len(change.Add)+len(change.Drain) > 0 {
			change.Down = before.Unused()
		}
		if err == nil {
			err = n.Change(change)
		}
		if err != nil {
			return "", err
		}
		after := n.State.LatestMap()
		if copies := len(after.Replicas(0)); copies < held && copies < after.Copies {
			return "", fmt.Errorf("that would leave %d stores for %d replicas of each partition", len(after.Stores), after.Copies)
		}
		for _, m := range n.State.MapsAhead() {
			if stuck := m.WithoutMajority(down); stuck > 0 {
				return "", fmt.Errorf("nothing was changed: without %s, %d partitions have no majority in map %d, so the move could never finish. "+
					"Start those stores again first, on empty disks if theirs are gone; 'entente node move --take-over' gives them other machines",
					strings.Join(down, ", "), stuck, m.Version)
			}
		}
		said := fmt.Sprintf("Map %d has %d stores and %d gateways, and moves %d of %d replicas.", after.Version,
			len(after.Stores), len(after.Gateways), placement.Moves(before, after), record.Partitions*len(after.Replicas(0)))
		if risk := zoneRisk(after); risk != "" {
			// With fewer than three copies, the network did not bear the loss of a zone before.
			if !how.ShareZones && before.Crowded() == 0 && len(before.Replicas(0)) >= 3 {
				return "", fmt.Errorf("nothing was changed. %s Add a store in another zone first, or give --share-zones", risk)
			}
			said += " " + risk
		}
		if len(change.Add) > 0 && !how.DryRun {
			said += "\n" + startHint(g.Folder, change.Add)
		}
		return said, nil
	}
	if !how.DryRun {
		return g.change(ctx, act)
	}
	return g.read(ctx, func(s *admin.Session) error {
		said, err := act(s.Network)
		if err == nil {
			fmt.Println(said, "Nothing was changed.")
		}
		return err
	})
}

// zoneRisk returns a sentence about a map that gives one zone too many copies, and otherwise nothing.
func zoneRisk(m *placement.Map) string {
	if crowded := m.Crowded(); crowded > 0 {
		return fmt.Sprintf("In map %d copies share a zone, so the loss of one zone would stop %d partitions.", m.Version, crowded)
	}
	return ""
}

type remapFlags struct {
	DryRun     bool `help:"Say what would move, and change nothing."`
	ShareZones bool `help:"Go on though the loss of one zone would then stop some partitions."`
}

type nodeAddCmd struct {
	governed
	Nodes string `arg:"" help:"A TOML file of [[store]] and [[gateway]] tables, as for 'entente found'."`
	remapFlags
}

func (*nodeAddCmd) Help() string { return "Examples:\n\n  entente node add norvale more.toml" }

func (c *nodeAddCmd) Run(ctx context.Context) error { return c.addAndDrain(ctx) }

func (c *nodeAddCmd) addAndDrain(ctx context.Context, drain ...string) error {
	specs, err := readSpecs(c.Nodes)
	if err != nil {
		return err
	}
	return c.remap(ctx, c.remapFlags, func(*admin.Network) (admin.Change, error) { return admin.Change{Add: specs, Drain: drain}, nil })
}

type nodeDrainCmd struct {
	governed
	Names []string `arg:"" help:"The stores and gateways to take out."`
	remapFlags
	takeOverFlag
}

func (*nodeDrainCmd) Help() string {
	return "Examples:\n\n  entente node drain norvale store-2 store-5 --dry-run"
}

func (c *nodeDrainCmd) Run(ctx context.Context) error {
	c.site = c.takeOverFlag
	return c.remap(ctx, c.remapFlags, func(*admin.Network) (admin.Change, error) { return admin.Change{Drain: c.Names}, nil })
}

type nodeReplaceCmd struct {
	governed
	Name  string `arg:"" help:"The node to take out. It may be dead, if the others still have a majority."`
	Nodes string `arg:"" help:"A TOML file that describes its successor."`
	remapFlags
}

func (*nodeReplaceCmd) Help() string {
	return `A store that has only lost its disk needs no replacing: start it again and it refills.

Examples:

  entente node replace norvale store-2 store-4.toml`
}

func (c *nodeReplaceCmd) Run(ctx context.Context) error {
	return (&nodeAddCmd{c.governed, c.Nodes, c.remapFlags}).addAndDrain(ctx, c.Name)
}

type nodeRebalanceCmd struct {
	governed
	Weights  string `help:"A file of 256 numbers, such as each partition's observations, in order." placeholder:"FILE"`
	Replicas int    `help:"Copies of each partition: 3 or 5."`
	remapFlags
}

func (*nodeRebalanceCmd) Help() string {
	return "With neither --weights nor --replicas, it weighs each partition by the records that the running network has in it.\n\n" +
		"Examples:\n\n  entente node rebalance norvale\n  entente node rebalance norvale --weights counts.txt\n  entente node rebalance norvale --replicas 5"
}

func (c *nodeRebalanceCmd) Run(ctx context.Context) error {
	change := admin.Change{Copies: c.Replicas}
	var err error
	if c.Weights != "" {
		change.Weights, err = readWeights(c.Weights)
	} else if c.Replicas == 0 && !c.Offline {
		err = c.read(ctx, func(s *admin.Session) (err error) {
			change.Weights, err = s.MeasureWeights(ctx)
			return err
		})
	}
	if err != nil {
		return err
	}
	return c.remap(ctx, c.remapFlags, func(*admin.Network) (admin.Change, error) { return change, nil })
}

func readWeights(path string) ([]int, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var counts []uint64
	for i, field := range strings.Fields(string(text)) {
		n, err := strconv.ParseUint(field, 10, 48)
		if err != nil {
			return nil, fmt.Errorf("%s: partition %d: %.30q is not a whole number", path, i, field)
		}
		counts = append(counts, n)
	}
	if len(counts) != record.Partitions {
		return nil, fmt.Errorf("%s has %d numbers; want one for each of %d partitions", path, len(counts), record.Partitions)
	}
	return placement.Weigh(counts), nil
}

type nodeRekeyCmd struct {
	governed
	Name string `arg:"" help:"The node. If its folder is not in the network's, a new one is made from the map."`
}

func (*nodeRekeyCmd) Help() string { return "Examples:\n\n  entente node rekey norvale store-1" }

func (c *nodeRekeyCmd) Run(ctx context.Context) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		return fmt.Sprintf("Copy %s to its machine and restart the node. Then: entente node retire %s %s",
			admin.NodeFolder(c.Folder, c.Name), c.Folder, c.Name), n.Rekey(c.Name)
	})
}

type nodeRetireCmd struct {
	governed
	Name    string `arg:"" help:"The node."`
	Stolen  bool   `help:"Also void every token that those keys signed. Its sources must be enrolled again."`
	Earlier bool   `help:"With --stolen: the stolen key has been retired already, and the one in use is safe."`
	Abandon bool   `help:"Retire a store that has not handed over, such as a dead one. It may have the only copy of some reports."`
}

func (*nodeRetireCmd) Help() string {
	return `Records that a retired key signed still verify.

Examples:

  entente node retire norvale store-2
  entente node retire norvale store-3 --abandon
  entente node rekey norvale store-1 && entente node retire norvale store-1 --stolen`
}

func (c *nodeRetireCmd) Run(ctx context.Context) error {
	c.voids, c.final = c.Stolen, true
	return c.change(ctx, func(n *admin.Network) (string, error) {
		if !c.Stolen && !c.Abandon && !n.InUse(c.Name) && slices.ContainsFunc(n.State.Keys(), func(key metadata.Key) bool {
			return key.Node == c.Name && mustHandOver(n, key)
		}) {
			return "", fmt.Errorf("%s has not handed over, and may have the only copy of some reports. Start it, and wait until 'entente node list' "+
				"shows it as drained. If that cannot be done, add --abandon; should its disk turn up, 'entente node salvage' brings in what it holds", c.Name)
		}
		working := slices.DeleteFunc(n.State.Keys(), func(key metadata.Key) bool { return key.Node != c.Name || key.Retired })
		if c.Stolen && !c.Earlier && n.InUse(c.Name) && n.Nodes[c.Name] != nil && len(working) == 1 {
			return "", fmt.Errorf("%s is in use and has no other key, so the stolen one would go on working: rekey it first. "+
				"If the key that was stolen is one that you have retired already, add --earlier", c.Name)
		}
		keys, err := n.Retire(c.Name, c.Stolen)
		if err != nil && c.Offline && n.InUse(c.Name) {
			err = fmt.Errorf("%w; a folder that is kept offline hears of a settled map by 'entente publish --reply' and 'entente sync --from'", err)
		}
		return fmt.Sprintf("Keys of %s retired: %d.", c.Name, keys), err
	})
}

func mustHandOver(n *admin.Network, key metadata.Key) bool {
	return key.Role == trust.RoleStore && !key.Retired && !n.State.HasHandedOver(key.Node)
}

// listedKeys returns the keys that are not retired, and a retired one for each node in use that has no other.
func listedKeys(n *admin.Network) []metadata.Key {
	keys, listed := n.State.Keys(), map[string]bool{}
	for _, key := range keys {
		listed[key.Node] = listed[key.Node] || !key.Retired
	}
	return slices.DeleteFunc(keys, func(key metadata.Key) bool {
		hidden := key.Retired && (listed[key.Node] || !n.InUse(key.Node))
		listed[key.Node] = true
		return hidden
	})
}

type nodeListCmd struct{ governed }

func (*nodeListCmd) Help() string { return "Examples:\n\n  entente node list norvale" }

func (c *nodeListCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		now, previous, latest := s.State.Map(s.Name()), s.State.PreviousMap(), s.State.LatestMap()
		var alarms []alarm.Alarm
		unasked := errors.New("--offline")
		if !c.Offline {
			alarms, unasked = s.Alarms(ctx)
		}
		t := terminal.NewTable(os.Stdout)
		t.Row("NODE", "ROLE", "STATE", "ZONE", "ADDRESS", "REPLICAS", "WRITES", "KEY")
		for _, key := range listedKeys(s.Network) {
			state, node := "drained", placement.Node{}
			if key.Role == trust.RoleStore && s.State.LastMapWith(key.Node) == nil {
				state = "in no map"
			} else if mustHandOver(s.Network, key) {
				state = "handing over"
			}
			for _, m := range s.State.MapsAhead() {
				if n, ok := m.Node(key.Node); ok && m == latest {
					state, node = "in use", n
				} else if ok {
					state, node = "draining", n
				}
			}
			id := key.Key.ID().String()
			if key.Retired {
				state, id = state+", needs a key", ""
			}
			if slices.ContainsFunc(alarms, func(a alarm.Alarm) bool { return a.Kind == alarm.NodeSilent.Name && a.Node == key.Node }) {
				state += ", not answering"
			}
			replicas, writes := 0, 0
			for _, stores := range now.Partitions {
				if i := slices.Index(stores, key.Node); i == 0 {
					replicas, writes = replicas+1, writes+1
				} else if i > 0 {
					replicas++
				}
			}
			if key.Role == trust.RoleStore {
				t.Row(key.Node, key.Role, state, node.Zone, node.Address, replicas, writes, id)
			} else {
				t.Row(key.Node, key.Role, state, node.Zone, node.Address, "", "", id)
			}
		}
		t.Row()
		if unasked != nil {
			t.Row(fmt.Sprintf("It is not known which nodes answer: %v.", unasked))
		}
		if previous == nil && latest != now {
			t.Row(fmt.Sprintf("Map %d waits until its new stores, and a majority of each partition's replicas, old and new, run and can write. "+
				"Until then map %d is in force.", latest.Version, now.Version))
		} else if previous == nil {
			t.Row(fmt.Sprintf("Map %d is settled.", now.Version))
		} else {
			t.Row(fmt.Sprintf("Map %d is moving %d replicas, and %d more maps wait.", now.Version, placement.Moves(previous, now), latest.Version-now.Version))
		}
		return t.Flush()
	})
}
