package pull

import (
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/federation/watch"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// mixed is what a watch has named of logs that home may not have. They hold up the import point, and are not fetched.
// The partner copies what home is owed of them, and a later watch no longer names them.
type mixed struct {
	spans    []frontier.Span
	since    time.Time
	renewals int // in a row
}

// awaits notes a span that is lacking, unless it can be fetched.
func (m *mixed) awaits(rules *sharing.Rules, home string, span frontier.Span) bool {
	if rules.Access(span.Log, home) == sharing.Given {
		return false
	}
	if m.spans = append(m.spans, span); len(m.spans) == 1 {
		m.since = time.Now()
	}
	return true
}

// due reports whether the watch should be opened afresh. A log only seems mixed until its writer's statement has come.
func (m *mixed) due(rules *sharing.Rules, home string) bool {
	const firstWait, mostDoublings = 2 * time.Second, 3
	if len(m.spans) == 0 {
		m.renewals = 0
		return false
	}
	if time.Since(m.since) < firstWait<<min(m.renewals, mostDoublings) && rules.Access(m.spans[0].Log, home) != sharing.Given {
		return false
	}
	m.renewals++
	return true
}

// opening is summarysync.Opening. What home holds from before a rule stays in the base, since no row may be made for it.
func (pl *Puller) opening(key summarysync.Key, held frontier.Frontier, offered []frontier.Span) summarysync.Scope {
	rules := pl.Board.State().Sharing()
	given := held.Only(func(log frontier.Log) bool { return rules.Access(log, pl.home) == sharing.Given })
	scope := summarysync.Opening(key, given, offered)
	scope.Base = append(scope.Base, held.Minus(scope.Cut())...)
	return scope
}

// holding summarises the shared logs, but for those that the partner may not hear of, or would not relay.
func (im *importer) holding(parts []record.Partition) watch.Holding {
	pl, shared := im.puller, func(log frontier.Log) bool { return log.Lane.Shared() }
	h, rules := watch.HoldingOf(pl.Ledger, parts, shared), pl.Board.State().Sharing()
	for i := 0; i < len(parts) && rules != nil; i++ {
		h.Summaries[i] = pl.Ledger.View(parts[i], shared).Only(func(log frontier.Log) bool {
			return rules.MayName(log, im.partner) && (log.Origin == im.partner || rules.Access(log, pl.home) == sharing.Given)
		}).Summary()
	}
	return h
}
