package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/gossip"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/cluster/selfrepair"
	"example.org/entente/internal/cluster/standing"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/federation/envelope"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/server/console"
	"example.org/entente/internal/server/httpapi"
	"example.org/entente/internal/server/metrics"
	"example.org/entente/internal/server/ogc"
	"example.org/entente/internal/service/backup"
	"example.org/entente/internal/service/feeds"
	"example.org/entente/internal/service/health"
	"example.org/entente/internal/service/query"
	"example.org/entente/internal/service/webhook"
	"example.org/entente/internal/store"
)

var (
	alarmRivalTreaties = alarm.Declare("rival_treaties", alarm.Ticket)
	alarmFolderRefuses = alarm.Declare("folder_refuses", alarm.Ticket)
	alarmSignOnOff     = alarm.Declare("sign_on_off", alarm.Ticket)
	alarmMemoryShort   = alarm.Declare("memory_short", alarm.Page)
)

func (n *Node) signOnAlarms() map[string]string {
	if doubt := metadata.SignOnDoubt(n.Board.State()); doubt != "" {
		return map[string]string{"table": "Nobody can sign in: " + doubt + ". Run 'entente sign-on set' with the right table, or 'entente sign-on off'."}
	}
	return nil
}

func (n *Node) treatyAlarms() map[string]string {
	if found := n.Board.State().Alarms(); len(found) > 0 {
		return map[string]string{"treaty": strings.Join(found, "; ") + ". Ask its operator why: its root key may be stolen."}
	}
	return nil
}

func (n *Node) openStore(c Config) (err error) {
	if err := standing.CheckOwner(c.Disk, c.Identity); err != nil {
		return err
	}
	noted, err := notedMaps(c.Folder)
	if err != nil {
		return err
	}
	inFolder := slices.Concat(c.Documents, c.Noted, noted)
	disk := host.Watch(host.Pooled(c.Disk, host.OpenFiles()/4)) // each run of the picture is a file, and there may be tens of thousands
	routes := route.New(c.Transport, c.Log)
	if n.Board, err = gossip.Open(gossip.Config{
		Identity: c.Identity, Documents: inFolder, Disk: disk,
		Transport: c.Transport, Routes: routes, Seeds: c.Seeds, Log: c.Log, Alarms: n.Alarms,
	}); err != nil {
		return err
	}
	guard := &envelope.Guard{Identity: c.Identity, State: n.Board.State}
	routes.Enclose = guard.Transport
	if n.Keeper, err = timekeeper.New(timekeeper.Config{
		Identity: c.Identity, Clock: c.Clock, Disk: disk,
		Transport: c.Transport, Board: n.Board, Routes: routes, Log: c.Log,
	}); err != nil {
		return err
	}
	guard.AskIfOld = n.Keeper.AskIfOld
	if n.Store, err = store.Open(store.Config{
		Identity: c.Identity, Address: c.address(), Disk: disk,
		Transport: c.Transport, Board: n.Board, Keeper: n.Keeper, Routes: routes, Log: c.Log, Alarms: n.Alarms, Cores: c.Cores, Budget: c.Budget,
		Summaries: c.Summaries, PictureLimits: c.PictureLimits, RepairAfter: cmp.Or(c.RepairAfter, selfrepair.DefaultAfter),
	}); err != nil {
		return err
	}
	n.Board.GatherWith(n.Store.GatherDocuments)
	n.Board.HasLeftIf(n.Store.Process.AtFormerAddress)
	monitor := store.NewMonitor(n.Store)
	repairer := &selfrepair.Repairer{
		Identity: c.Identity, Board: n.Board, Monitor: monitor, Alarms: n.Alarms, Log: c.Log, After: n.Store.RepairAfter,
	}
	reader := query.New(n.Store)
	n.Store.Spellings, n.Store.Groups = reader.Speller, reader.Links
	watched := feeds.New(n.Store)
	hooks := webhook.New(n.Store, reader, c.Outside)
	archives := store.ArchivesOf(n.Store)
	n.Backups = backup.New(backup.Config{
		Identity: c.Identity, Board: n.Board, Keeper: n.Keeper, Routes: routes, Log: c.Log,
		Peers: archives.Peers, Catalog: archives.Catalog, Leaving: archives.Leaving, Store: archives,
	})
	n.API = httpapi.New(httpapi.Config{Store: n.Store, Keeper: n.Keeper, Board: n.Board, Identity: c.Identity, Reader: reader, Webhooks: hooks, Backups: n.Backups, Feeds: watched, DataDir: c.DataDir, Log: c.Log})
	hooks.Links, hooks.Feeds = n.API.Links, watched
	n.API.RouteHealth(&health.Checker{
		Store: c.Identity.Node, State: n.Board.State, Links: n.API.Links, Monitor: monitor, Transport: c.Transport, RepairAfter: repairer.After,
		CanWrite: func(ctx context.Context) error {
			_, err := n.Keeper.Now(ctx)
			return cmp.Or(n.Store.Current(ctx), err)
		},
	})
	console.Mount(n.API, c.Console)
	ogc.Mount(n.API)
	metrics.Mount(n.API, c.DataDir)

	home, partner := http.NewServeMux(), http.NewServeMux()
	n.Alarms.Watch(timekeeper.AlarmLostTime, n.Keeper.LostTimeAlarms)
	n.Alarms.Watch(backup.AlarmOld, backup.AgeAlarms(n.Board.State))
	n.Alarms.Watch(alarmRivalTreaties, n.treatyAlarms)
	n.Alarms.Watch(alarmSignOnOff, n.signOnAlarms)
	n.Alarms.Watch(alarmMemoryShort, func() map[string]string {
		if err := c.Budget.Room(); err != nil {
			return map[string]string{"memory": fmt.Sprintf("this store takes no imports, and no writes but small warnings (%v). If that lasts, raise --memory or add stores.", err)}
		}
		return nil
	})
	n.Alarms.Register(home)
	n.Board.Register(home, partner)
	n.Keeper.Register(home, partner)
	n.Store.Register(home, partner)
	monitor.Register(home)
	reader.Register(home)
	n.API.Register(home)
	hooks.Register(home)
	n.Backups.Register(home)
	n.Home = envelope.Open(divide(home, n.Backups.ForPartners(guard.Require(partner))))

	n.follow(func() {
		routes.SetGateways(addresses(n.Board.State(), func(m *placement.Map) []placement.Node { return m.Gateways }))
	})
	n.noteMaps(c, inFolder)
	n.run(routes.Run, n.Board.Run, n.Keeper.Run, n.API.Run, hooks.Run, n.Backups.Run)
	n.run(monitor.Run, repairer.Run, reader.Links.Run, reader.Past.Run)
	n.tasks = append(n.tasks, n.Store.Run)
	return nil
}

// address returns the node's own, by the documents that it starts from.
func (c Config) address() string {
	state, _ := metadata.Build(c.Identity.Anchor(), c.Documents...) // the board reports those that are left out
	for _, m := range state.MapsAhead() {
		if node, ok := m.Node(c.Identity.Node); ok {
			return node.Address
		}
	}
	return ""
}

// divide gives the calls that a gateway makes for a partner to the partner mux,
// with that partner as their caller, and all others to the home mux.
func divide(home, partner http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named, forwarded := r.Header[route.CallerHeader]
		if !forwarded {
			home.ServeHTTP(w, r)
			return
		}
		gateway := rpc.Caller(r.Context())
		network, err := url.PathUnescape(named[0])
		if err != nil || gateway.Role != trust.RoleGateway || network == "" || network == gateway.Network {
			rpc.WriteError(w, fmt.Errorf("%w: only a gateway calls for another network", rpc.ErrForbidden))
			return
		}
		partner.ServeHTTP(w, r.WithContext(rpc.WithCaller(r.Context(), rpc.Peer{Network: network})))
	})
}
