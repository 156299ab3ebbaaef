package metrics

import (
	"math"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/server/httpapi"
)

func (out sink) store(s *httpapi.Server, dir string) {
	stats, totals, clock := s.Store.Stats(), s.Store.Totals(), s.Keeper.Stats()
	out.with("node", stats.Name).with("policy_version", stats.PolicyVersion).put("store_info", "Names the store, and its policy.", 1)
	out.with("version", version.String()).put("build_info", "Names the release that the store runs.", 1)
	out.put("ready", "1 while the store has caught up, and reaches a majority.", truth(s.Store.Ready() && s.Store.Majorities.All()))
	out.put("partitions", "Partitions that this store holds.", float64(stats.Partitions))
	out.put("partitions_behind", "Partitions on which this store is still catching up.", float64(stats.NotReady))
	out.put("peers_down", "Stores that share a partition with this one, and do not answer.", float64(len(stats.PeersDown)))
	out.put("map_version", "Version of the placement map.", float64(stats.MapVersion))
	out.put("map_settled", "0 while partitions are moving.", truth(stats.MapSettled))
	out.put("appended_records_total", "Home records received.", float64(stats.Appended))
	out.put("imported_records_total", "Records that this store fetched from other networks.", float64(stats.Imported))
	out.put("unpacked_records", "Records that packing has yet to deal with.", float64(stats.Unpacked))
	out.put("facts", "Facts in this store's partitions.", float64(totals.Facts))
	out.put("contested_facts", "Facts in the queue, contested or not, in this store's partitions.", float64(totals.Contested))
	out.put("time_width_seconds", "Width of the last reading of the network's time that a majority confirmed.", clock.Width.Seconds())
	out.put("time_alarms", "Signs that some clock is broken.", float64(len(clock.Alarms)))
	out.put("treaty_alarms", "Members that have signed two rival treaties.", float64(len(s.Board.State().Alarms())))
	out.alarms(stats.Alarms)

	out.put("data_bytes", "Size of the store's files.", float64(stats.DiskBytes))
	out.put("disk_failing", "1 while the disk has hung, or has just refused a write.", truth(stats.DiskFailing))
	if free, size := host.Dir(dir).Space(); size > 0 {
		out.put("disk_free_bytes", "Space left on the data directory's file system.", float64(free))
		out.put("disk_size_bytes", "Size of the data directory's file system.", float64(size))
	}

	for name, p := range s.Links().Partners {
		out, lag := out.with("partner", name), math.Inf(1)
		if p.Now != nil && p.AsOf != nil {
			lag = max(0, p.Now.Sub(*p.AsOf).Seconds())
		}
		out.put("import_lag_seconds", "Proven age of the partner's last import point. Infinite before the first.", lag)
		out.put("import_backlog_records", "Records that the partner has offered, and that are still to fetch.", float64(p.Backlog))
		out.put("import_urgent_backlog_records", "The part of the backlog that is about urgent things.", float64(p.UrgentBacklog))
		out.put("link_up", "1 while some gateway has a link to the partner.", truth(p.Link == route.Up))
		out.put("link_paused", "1 while an operator has paused the link.", truth(p.Link == route.Paused))
	}
	for name, sender := range s.Webhooks.Senders() {
		out.with("hook", name).put("webhook_failing_seconds", "How long this store has been failing to deliver.", float64(sender.FailingSeconds))
	}
}
