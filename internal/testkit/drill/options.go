package drill

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/drill/fleet"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/linksim"
	"example.org/entente/internal/testkit/storm"
)

// Options say what a drill does. Their tags make them the flags of `entente drill`.
type Options struct {
	Scale    float64       `default:"0.0005" group:"The storm:" help:"1 is 60 million observations a side, about 2 million things."`
	Seed     uint64        `default:"1" group:"The storm:" help:"Chooses the storm, and any faults."`
	Workload storm.Variant `default:"reference" group:"The storm:" help:"reference, uuid, floats, notes, lopsided, loud or field."`
	Restrict string        `group:"The storm:" placeholder:"KIND" help:"Before the cut, each network signs a rule that shares this kind only with the others."`
	Linked   float64       `group:"The storm:" placeholder:"SHARE" help:"This share of the things has another id in each network, and a crosswalk links them."`
	Pairing  string        `name:"crosswalk" default:"before" enum:"before,cut,undone" group:"The storm:" help:"When those ids are linked: before the cut, in the cut, or before it once a wrong crosswalk has been undone."`
	Storms   int           `default:"1" group:"The storm:" help:"How many storms, each with its merge, on the same stores. The figures are those of the last."`
	Merges   int           `placeholder:"N" group:"The storm:" help:"Merge only after the first N storms and the last N, and leave the link cut in between. The default is all."`
	Sources  int           `group:"The storm:" placeholder:"N" help:"Field nodes a side. The default is 4,000, or fewer below a scale of 0.01."`
	Step     time.Duration `default:"5m" group:"The storm:" help:"How much time passes between uploads."`
	History  int           `group:"The storm:" placeholder:"DAYS" help:"Spread the storm over this many days with the link up and daily restarts, then cut only its last 12 minutes."`

	Partitions int `group:"The storm:" placeholder:"N" help:"Give the things ids that lie in only N of the 256 partitions. With --scale N/256 those are as large as in the full storm."`

	Networks  []string `default:"norvale,tessaly" group:"The networks:" help:"The networks' names. A number gives that many of uneven sizes, which share the storm of two."`
	Hubs      int      `group:"The networks:" placeholder:"N" help:"Link the networks only through the first N of them. By default each is linked to every other."`
	Stores    int      `group:"The networks:" placeholder:"N" help:"Stores in each network. The default is 3, or 1 for a number of networks."`
	Gateways  int      `group:"The networks:" placeholder:"N" help:"Gateways in each network. The default is 3, or 1 for a number of networks."`
	Zones     int      `group:"The networks:" placeholder:"N" help:"Deal each network's stores and gateways to this many zones. By default each has its own."`
	Rebalance bool     `group:"The networks:" help:"Before link-up, have each network place its partitions by how many records it holds in each."`
	Link      []string `default:"open" enum:"open,fibre,storm,satellite,thin" group:"The networks:" help:"The quality of each link: ${enum}. A list times one merge for each, from one storm."`
	Links     int      `group:"The networks:" placeholder:"N" help:"How many of the gateways' links come back. The default is all."`

	Until       string        `default:"history" enum:"history,picture" group:"During the merge:" help:"What to time. After the picture, the history crosses on open links, for the check."`
	Writes      float64       `default:"-1" group:"During the merge:" placeholder:"N" help:"Writes a second in each network. The default is 5,000, or fewer below a scale of 0.1."`
	Reads       float64       `default:"-1" group:"During the merge:" placeholder:"N" help:"Reads a second in each network. The default is a fifth of the writes."`
	KillGateway bool          `group:"During the merge:" help:"Kill a gateway for good, halfway."`
	KillStore   bool          `group:"During the merge:" xor:"store" help:"Kill a store at the peak."`
	PauseStore  bool          `group:"During the merge:" xor:"store" help:"Pause a store from the peak to the end."`
	KillZone    bool          `group:"During the merge:" xor:"store" help:"Kill one zone of the first network at the peak, for good. Needs --zones."`
	KillHub     bool          `group:"During the merge:" xor:"store" help:"Kill every node of the first hub at the peak."`
	Late        int           `group:"During the merge:" placeholder:"N" help:"The last N networks return one by one, after the others have merged. Needs --hubs."`
	LateLink    string        `default:"satellite" enum:"open,fibre,storm,satellite,thin" group:"During the merge:" help:"The quality of the one link that each then has."`
	DropEvery   time.Duration `group:"During the merge:" placeholder:"20s" help:"Break every link this often."`
	DropFor     time.Duration `default:"100ms" group:"During the merge:" help:"How long each of those breaks lasts."`
	PauseEvery  time.Duration `group:"During the merge:" placeholder:"10s" help:"Pause some node for a second, this often, during the storm too."`
	Faults      bool          `group:"During the merge:" help:"Inject every kind of fault, during the storm too, and check each client's record against each promise."`
	FaultTime   time.Duration `default:"30s" group:"During the merge:" help:"How long --faults goes on after link-up."`
	Profile     bool          `group:"During the merge:" help:"Write each node's processor profiles of the storm and the merge beside its log. Needs --dir."`

	Soak     time.Duration `group:"Afterwards:" placeholder:"3m" help:"Keep the traffic going this long before the check, while you harm the machines."`
	Resize   []int         `group:"Afterwards:" placeholder:"6,12,4" help:"Before the check, take the first network to each of these numbers of stores, under traffic and with a kill in each move."`
	Sample   int           `group:"Afterwards:" placeholder:"N" help:"Things whose verdicts the reference model recomputes. The default is a tenth of them, from 20,000 to 200,000."`
	Idle     time.Duration `group:"Afterwards:" placeholder:"30s" help:"Measure the idle link for this long."`
	Restart  bool          `group:"Afterwards:" help:"Time the restart of a store."`
	Retreaty bool          `group:"Afterwards:" help:"Time the verdicts of a new treaty."`
	Burst    int           `group:"Afterwards:" placeholder:"N" help:"Time the saving of N observations in large batches."`

	Dir   string `type:"path" group:"Files and machines:" placeholder:"D" help:"Keep the nodes' files and logs here, with a snapshot from before link-up."`
	Again bool   `group:"Files and machines:" help:"Skip the storm, and merge again from the snapshot in --dir."`
	Port  uint16 `group:"Files and machines:" placeholder:"FIRST" help:"The first of a row of loopback ports, for a drill on one machine. The default is any that are free."`

	Hosts  []string `group:"Files and machines:" placeholder:"HOST[:PORT]" help:"Run across these machines. Start the same command on each."`
	Index  int      `group:"Files and machines:" placeholder:"I" help:"Which of --hosts this is, from 0. Machine 0 conducts and reports."`
	Secret string   `env:"ENTENTE_DRILL_SECRET" group:"Files and machines:" help:"What the machines know each other by: 16 characters or more."`

	sizes []float64 // each network's share of one side's storm, field nodes and traffic
}

// The full storm, for each network.
const (
	fullObservations = 60_000_000
	fullThings       = 2_000_000
	fullSources      = 4000
	fullWrites       = 5000
)

// complete checks the options, and fills in those that depend on others.
func (o *Options) complete() error {
	named := len(o.Networks)
	if named == 0 {
		return errors.New("--networks needs a number, or at least two names")
	} else if err := o.nameNetworks(); err != nil {
		return err
	}
	switch {
	case o.KillHub && (o.Hubs < 2 || o.Late > 0):
		return errors.New("--kill-hub needs --hubs of at least 2, and does not go with --late")
	case o.Late < 0 || o.Late > 0 && (o.Hubs < 1 || o.Late > len(o.Networks)-o.Hubs || o.DropEvery != 0 || o.Until == "picture"):
		return errors.New("--late needs --hubs, counts no hub, and goes with neither --drop-every nor --until picture")
	case o.Hubs > 0 && o.Faults:
		return errors.New("--faults needs a link between every two networks, so it does not go with --hubs")
	case !(o.Scale >= 1e-5 && o.Scale <= 100):
		return errors.New("--scale must be from 0.00001 to 100")
	case o.Step < time.Minute || o.Step > 36*time.Hour:
		return errors.New("--step must be from 1m to 36h")
	case !(o.Linked >= 0 && o.Linked <= 1):
		return errors.New("--linked must be from 0 to 1")
	case o.Partitions < 0 || o.Partitions > record.Partitions:
		return errors.New("--partitions must be from 1 to 256")
	case o.Storms < 1 || o.Storms > 243:
		return errors.New("--storms must be from 1 to 243, which is a year of them")
	case o.Merges < 0:
		return errors.New("--merges cannot be negative")
	case o.Storms > 1 && (o.History > 0 || o.Faults):
		return errors.New("--storms goes with neither --history nor --faults")
	case len(o.Networks) < 2:
		return errors.New("--networks needs at least two names")
	case o.Sources < 0 || o.History < 0 || o.History > 1000 || o.Sample < 0 || o.Burst < 0:
		return errors.New("--sources, --history, --sample or --burst is out of range")
	case (o.Again || o.Profile) && o.Dir == "":
		return errors.New("--again and --profile need --dir")
	case len(o.Hosts) > 0 && o.Faults:
		return errors.New("--faults runs on one machine; across machines, use --soak")
	case o.Faults && (o.Again || len(o.Link) > 1 || o.History > 0 || o.KillStore || o.PauseStore || o.KillGateway || o.PauseEvery > 0):
		return errors.New("--faults runs one storm and one merge, and chooses its own faults")
	case (o.Faults || o.KillStore || o.PauseStore) && o.Stores < 3:
		return errors.New("a network needs three stores to lose one")
	case o.KillZone && (o.Zones < 3 || cmp.Or(o.Links, o.Gateways) < 2):
		return errors.New("a network needs --zones of at least 3, and two gateways with links, to lose a zone")
	case o.KillZone && (o.Faults || o.Storms > 1 || len(o.Resize) > 0):
		return errors.New("--kill-zone goes with none of --faults, --storms and --resize")
	case o.Rebalance && (o.Faults || o.Again):
		return errors.New("--rebalance goes with neither --faults nor --again")
	case len(o.Resize) > 0 && (len(o.Hosts) > 0 || len(o.Link) > 1 || o.Faults || o.Again || o.Stores < 3):
		return errors.New("--resize runs on one machine after one fresh merge, from at least three stores, without --faults")
	case len(o.Resize) > 0 && (slices.Min(o.Resize) < o.Stores || slices.Max(o.Resize) > 40 || o.Resize[len(o.Resize)-1] != o.Stores):
		return errors.New("--resize must stay between --stores and 40, and end at --stores")
	case o.Links < 0 || o.Links > o.Gateways:
		return errors.New("--links must be from 1 to --gateways")
	case o.KillGateway && cmp.Or(o.Links, o.Gateways) < 2:
		return errors.New("a network needs two gateways with links to lose one")
	case o.Until == "picture" && o.Faults:
		return errors.New("--until picture does not go with --faults")
	case o.DropEvery != 0 && (o.DropFor <= 0 || o.DropFor >= o.DropEvery):
		return errors.New("--drop-for must be above 0 and below --drop-every")
	case o.DropEvery != 0 && o.DropEvery < time.Second || o.PauseEvery < 0:
		return errors.New("--drop-every must be at least 1s, and --pause-every not negative")
	}
	for _, name := range o.Link {
		if _, err := linksim.Named(name); err != nil {
			return fmt.Errorf("--link: %w", err)
		}
	}
	o.Links = cmp.Or(o.Links, o.Gateways)
	if o.Sources == 0 {
		// Every upload costs a request however little it holds, so a small storm has few devices.
		o.Sources = max(20, int(fullSources*math.Pow(min(1, o.Scale/0.01), 1.5)))
	}
	if o.Sample == 0 {
		// 20,000 give a share of 0.3% only to within an eighth of itself.
		o.Sample = min(max(20_000, int(fullThings*o.Scale/10)), 200_000)
	}
	if o.Writes < 0 {
		o.Writes = max(50, fullWrites*min(1, o.Scale/0.1))
		if named == 1 {
			o.Writes /= float64(len(o.Networks) - 1) // so that as many are delivered as between two
		}
	}
	if o.Reads < 0 {
		o.Reads = o.Writes / 5
	}
	return o.layout().Check()
}

func (o *Options) layout() lab.Layout {
	return lab.Layout{Networks: o.Networks, Stores: o.Stores, Gateways: o.Gateways, Zones: o.Zones, Hubs: o.Hubs}
}

func (o *Options) workload(network int) storm.Workload {
	const fewestSources = 5
	size := o.sizes[network]
	return storm.Config{
		Seed: o.Seed, Network: network, Sources: max(int(float64(o.Sources)*size), min(o.Sources, fewestSources)), MoreStorms: o.Storms - 1, Linked: o.Linked, Partitions: o.Partitions,
		Things: int(math.Round(fullThings * o.Scale)), Observations: max(1, int(math.Round(fullObservations*o.Scale*size))),
	}.With(o.Workload)
}

func (o *Options) fieldNodes() (n int) {
	for network := range o.Networks {
		n += o.workload(network).Sources
	}
	return n
}

// A beat is a step of the storm, and what comes before it.
type beat struct {
	fleet.Step
	gap     time.Duration // time that passes with nothing observed
	restart bool
	cut     bool
	merge   bool // one follows it
}

// schedule divides the storms into steps.
func (o *Options) schedule() (beats []beat) {
	var at int64
	stepTo := func(end int64) {
		for at < end {
			to := min(end, at+o.Step.Milliseconds())
			beats, at = append(beats, beat{Step: fleet.Step{FromMS: at, ToMS: to}}), to
		}
	}
	const shortCutMS = 12 * 60 * 1000
	for day := range int64(o.History) {
		from := at
		stepTo((storm.Span - shortCutMS) * (day + 1) / int64(o.History))
		night := max(0, 24*time.Hour-time.Duration(at-from)*time.Millisecond)
		beats = append(beats, beat{Step: fleet.Step{FromMS: at, ToMS: at}, gap: night, restart: true})
	}
	if o.Workload == storm.Field {
		const sharedMS = 30 * 60 * 1000 // before the link goes
		stepTo(sharedMS)
	}
	for n := range o.Storms {
		first := len(beats)
		stepTo(int64(n+1) * storm.Span)
		last := &beats[len(beats)-1]
		beats[first].cut = n == 0 || beats[first-1].merge
		last.Last, last.merge = true, o.Merges == 0 || n < o.Merges || n >= o.Storms-o.Merges
	}
	return beats
}
