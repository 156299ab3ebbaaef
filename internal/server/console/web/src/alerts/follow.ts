import { createContext } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { call, mayPass } from "../api";
import { keep, recall } from "../kept";
import type { Key, Outcome, Summary } from "../types";

/** A fact whose hazard began or ended. `n` counts the alerts of this tab, but is 0 for one that may be old, and `heard` is by the network's clock. */
export type Alert = Summary & { before?: Pick<Outcome, "status" | "value" | "hazard" | "queued">; outside?: boolean; again?: boolean; n: number; heard?: string | null };

export type Interest = { area: string; kind: string };

/** When its reader asked a tab to follow, by this computer's clock and by the network's. It is kept until the tab has caught up. */
type Start = { at: number; now: Alert["heard"] };

/** What a tab follows, and what it has heard. Its reader has seen the alerts up to number `seen`. */
type Following = { interest?: Interest; start?: Start; beganLate?: boolean; cursor?: string; warnings?: string[]; alerts: Alert[]; total: number; seen: number };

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

/** A tab that gets no cursor in time reads the feed from its beginning. What was reported since its start is news, and any other hazard may be. */
function sinceStart(facts: Summary[], { now }: Start) {
  const isNews = (f: Summary) => !!now && !!f.reported_by && Date.parse(f.reported_by) >= Date.parse(now);
  return facts.filter((f) => f.hazard || isNews(f)).map((f) => ({ ...f, again: !isNews(f) }));
}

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
      for (let { cursor, start } = latest.current.following, rest = 0, failed = false; !signal.aborted; await new Promise((rested) => setTimeout(rested, rest))) {
        try {
          const late = () => !!start && (!!cursor || failed || Date.now() - start.at > promptly);
          const fromNow = !late();
          const params = { ...interest, on: "hazard,cleared", cursor, from_now: fromNow, wait: rest === 1000 ? 10 : 0, limit: 1000 };
          const news = await call<{ facts: Summary[]; cursor: string; more?: boolean; warnings?: string[] }>("/v1/changes", { params, signal, patience: 25_000 });
          if (signal.aborted) return;
          if (fromNow && late()) continue;
          const facts = start ? sinceStart(news.facts, start) : news.facts;
          const left = (start = news.more && !fromNow ? start : undefined);
          [cursor, rest] = [news.cursor, news.more ? 100 : 1000];
          setFollowing((last) => withNews({ ...last, start: left, beganLate: last.beganLate || !fromNow, warnings: news.warnings ?? last.warnings }, facts.map(asText), news.cursor, latest.current.now));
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
