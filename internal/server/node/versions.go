package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/entente/internal/base/version"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/route"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/upgrade"
)

var alarmOtherRelease = alarm.Declare("other_release", alarm.Page)

// versions are the cluster version that a node knows to be in force, and the newest that it serves. They begin the mark of each of its calls.
// The callee compares them both ways, so a program that a raise has left behind neither gets an answer nor counts toward a majority.
type versions struct{ inForce, newest int }

const markVersions = "versions="

var unmarked = versions{version.First, version.First}

func versionsAt(state *metadata.State) versions {
	return versions{max(state.ClusterVersion(), version.Oldest), version.Newest}
}

func (v versions) mark() string {
	if v == unmarked {
		return ""
	}
	return fmt.Sprintf("%s%d/%d,", markVersions, v.inForce, v.newest)
}

// cutVersions reads what mark wrote. What it cannot read works with no node.
func cutVersions(mark string) (_ versions, rest string) {
	mark, has := strings.CutPrefix(mark, markVersions)
	if !has {
		return unmarked, mark
	}
	both, rest, _ := strings.Cut(mark, ",")
	first, second, _ := strings.Cut(both, "/")
	inForce, err := strconv.Atoi(first)
	newest, again := strconv.Atoi(second)
	if err != nil || again != nil {
		return versions{}, rest
	}
	return versions{inForce, newest}, rest
}

func (v versions) workWith(theirs versions) bool {
	return theirs.inForce <= v.newest && v.inForce <= theirs.newest
}

// refuseOtherVersions tells any caller which versions the node serves, and leaves the rest to next if the two can work together.
// Otherwise it raises an alarm, which ends soon after the right program has been started.
func (n *Node) refuseOtherVersions(next http.Handler) http.Handler {
	const lasts = 30 * time.Second
	var met sync.Map // node -> time.Time
	n.Alarms.Watch(alarmOtherRelease, func() map[string]string {
		raised := map[string]string{}
		met.Range(func(node, at any) bool {
			if time.Since(at.(time.Time)) < lasts {
				raised[fmt.Sprint("node ", node)] = fmt.Sprintf("%s has refused %s: %v.", n.fence.self.Node, node, rpc.ErrVersion)
			}
			return true
		})
		return raised
	})
	anyone := http.NewServeMux()
	upgrade.Register(anyone, n.Board.State, func() bool { return n.Store != nil && !n.Store.Built() })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sinceFirst := strings.HasPrefix(r.URL.Path, rpc.Version) || strings.HasPrefix(r.URL.Path, route.Prefix) // earlier releases call under other paths
		switch theirs, _ := cutVersions(rpc.MarkOf(r)); {
		case r.URL.Path == upgrade.Path:
			anyone.ServeHTTP(w, r)
		case sinceFirst && n.fence.side().versions.workWith(theirs):
			next.ServeHTTP(w, r)
		default:
			met.Store(rpc.Caller(r.Context()).Node, time.Now())
			http.Error(w, rpc.ErrVersion.Error(), http.StatusNotFound)
		}
	})
}

// untilOutgrown stops a node that hears of a cluster version which its program does not serve.
func (n *Node) untilOutgrown(ctx context.Context) error {
	for {
		changed := n.Board.Changed()
		if inForce := n.Board.State().ClusterVersion(); inForce > version.Newest {
			return version.Check(inForce)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
