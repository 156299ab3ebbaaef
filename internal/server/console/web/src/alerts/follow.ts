import { createContext } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { call, mayPass } from "../api";
import { keep, recall } from "../kept";
import type { Key, Outcome, Summary } from "../types";

/** A fact whose hazard began or ended. `n` counts the alerts of this tab, but is 0 for one that may be old, and `heard` is by the network's clock. */
export type Alert = Summary & { before?: Pick<Outcome, "status" | "value" | "hazard" | "queued">; outside?: boolean; again?: boolean; n: number; heard?: string | null };

export type Interest = { area: string; kind: string };

/** When its reader asked a tab to follow, by this computer's clock and by the network's. It is kept until the tab has a cursor. */
type Start = { at: number; now: Alert["heard"] };

/** What a tab follows, and what it has heard. Its reader has seen the alerts up to number `seen`. */
type Following = { interest?: Interest; start?: Start; cursor?: string; warnings?: string[]; alerts: Alert[]; total: number; seen: number };

export type Follower = Following & { error?: unknown; follow: (interest?: Interest) => void; markSeen: () => void };

export const FollowerContext = createContext<Follower>(undefined as never);

const mostListed = 200;
/** How long after the reader's request a cursor may come, and still stand for that moment. */
const promptly = 3000;
const nothing: Following = { alerts: [], total: 0, seen: 0 };

export const keyOf = (f: Key) => JSON.stringify([f.thing, f.attribute]);

/** A fact's alert replaces its earlier one, so no ended hazard stays listed once it has begun again. */
function withNews(last: Following, news: Omit<Alert, "n">[], cursor: string, heard: Alert["heard"]): Following {
  // That a thing has left the area is news only of a fact that is listed.
  const listed = new Set([...last.alerts, ...news.filter((f) => !f.outside)].map(keyOf));
  const facts = news.filter((f) => !f.outside || listed.has(keyOf(f)));
  // What a store sends again is news only if the list says otherwise. The rest goes below all news, so that it buries none.
  const shown = new Map(last.alerts.map((f) => [keyOf(f), f]));
  const differs = (f: Omit<Alert, "n">, was = shown.get(keyOf(f))) => !!was && (!was.hazard !== !f.hazard || !was.outside !== !f.outside);
  const sure = facts.filter((f) => !f.again || differs(f));
  const fresh = new Map(sure.map((f, i) => [keyOf(f), { ...f, n: last.total + i + 1, heard }]));
  const old = facts.filter((f) => !fresh.has(keyOf(f)) && !shown.has(keyOf(f))).map((f) => ({ ...f, n: 0, heard }));
  const alerts = [...[...fresh.values()].reverse(), ...last.alerts.filter((f) => !fresh.has(keyOf(f))), ...old];
  return { ...last, cursor, alerts: alerts.slice(0, mostListed), total: last.total + sure.length };
}

/** Returns a start by the network's clock. If the tab did not know that then, it counts back from the present, and a little further. */
const timeOf = (start: Start, now: Alert["heard"]) => start.now ?? (now && new Date(Date.parse(now) - (Date.now() - start.at) - promptly).toISOString());

/** Follows the change feed, even while the tab is hidden, and through a reload. It gives up on a refusal, which is then its error. */
export function useFollower(now: Alert["heard"]): Follower {
  const [following, setFollowing] = useState(() => recall<Following>("alerts") ?? nothing);
  const [error, setError] = useState<unknown>();
  const latest = useRef({ now, following });
  latest.current = { now, following };
  const { interest } = following;
  useEffect(() => {
    const life = new AbortController();
    const follow = async ({ signal }: AbortController) => {
      const { start } = latest.current.following;
      for (let { cursor } = latest.current.following, rest = 0, failed = false; !signal.aborted; await new Promise((rested) => setTimeout(rested, rest))) {
        try {
          const late = () => !cursor && !!start && (failed || Date.now() - start.at > promptly);
          const since = late() ? timeOf(start!, latest.current.now) : undefined;
          const params = { ...interest, on: "hazard,cleared", cursor, since: since ?? undefined, from_now: true, wait: rest === 1000 ? 10 : 0, limit: 1000 };
          const news = await call<{ facts: Summary[]; cursor: string; more?: boolean; warnings?: string[] }>("/v1/changes", { params, signal, patience: 25_000 });
          if (signal.aborted) return;
          rest = news.more ? 100 : 1000;
          if (!since && late()) continue;
          cursor = news.cursor;
          setFollowing((last) => withNews({ ...last, start: undefined, warnings: news.warnings ?? last.warnings }, news.facts.map(asText), news.cursor, latest.current.now));
          setError(undefined);
        } catch (failure) {
          if (!signal.aborted) setError(failure);
          if (!mayPass(failure)) return;
          [rest, failed] = [2000, true];
        }
      }
    };
    setError(undefined);
    if (interest) void follow(life);
    return () => life.abort();
  }, [interest]);
  useEffect(() => keep("alerts", following), [following]);
  return {
    ...following,
    error,
    follow: (next) => setFollowing({ ...nothing, interest: next, start: next && { at: Date.now(), now } }),
    markSeen: () => setFollowing((last) => ({ ...last, seen: following.total })),
  };
}

/** Numbers are kept as their digits, which a reload leaves as they are. Only a read of the present can say that a fact is clear. */
function asText(f: Omit<Alert, "n">) {
  const text = (value: Outcome["value"]) => (value === null ? null : String(value));
  return { ...f, clear: false, value: text(f.value), before: f.before && { ...f.before, value: text(f.before.value) } };
}
