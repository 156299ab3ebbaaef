// Each state has a shape of its own, so that none depends on colour.
import { messageOf } from "./api";
import { clock, moment, plain } from "./format";
import type { Live } from "./live";
import { markNames, markOf, type Mark } from "./meaning";
import type { Outcome, Summary, Value } from "./types";

export type Sign = Mark | "stale";

const ring = (r: number) => `M8 ${8 - r}a${r} ${r} 0 1 0 0 ${2 * r}a${r} ${r} 0 1 0 0 ${-2 * r}z`;

/** Paths on a 16-unit square. A solid body is filled with the symbol's colour, and its inner path is cut out. */
export const symbols: Record<Sign, { body: string; inner: string; solid?: boolean; dashed?: boolean }> = {
  contested: { body: "M8 .8 15.2 8 8 15.2.8 8z", inner: "M8 4.6v4M8 11.2v.1", solid: true },
  hazard: { body: "M2.2 2.2h11.6v11.6H2.2z", inner: "M5.5 5.5l5 5m0-5-5 5", solid: true },
  unlisted: { body: "M8 1.4 15.2 14.2H.8z", inner: "M8 6v3.6M8 11.9v.1", solid: true },
  clear: { body: ring(6), inner: "M5.3 8.2l1.9 1.9 3.5-4" },
  overdue: { body: ring(6), inner: "M8 4.5V8h3" },
  other: { body: ring(3), inner: "", solid: true },
  hearsay: { body: "M1.5 2.5h13v9H7.5l-3 3v-3h-3z", inner: "M5 7h.1M8 7h.1M11 7h.1" },
  unknown: { body: "M1.5 1.5h13v13h-13z", inner: "M6 6.3a2 2 0 1 1 3 1.7c-.7.4-1 .7-1 1.3M8 11.7v.1", dashed: true },
  stale: { body: "M4 1.8h8v2.4L8.8 8 12 11.8v2.4H4v-2.4L7.2 8 4 4.2z", inner: "" },
};

export function Icon({ name }: { name: Sign }) {
  const { body, inner, solid, dashed } = symbols[name];
  return (
    <svg class={`icon ${name} ${solid ? "solid" : ""}`} viewBox="0 0 16 16" aria-hidden="true">
      <path d={body} stroke-dasharray={dashed ? "1.6 2.7" : undefined} />
      <path d={inner} />
    </svg>
  );
}

export function Tag({ name }: { name: Sign }) {
  return <span class={`tag ${name}`}><Icon name={name} />{name === "stale" ? "Stale" : markNames[name]}</span>;
}

/** Users' text. It reads in its own direction, which cannot leak into what surrounds it. */
export function Name({ of, class: kind }: { of: string; class?: string }) {
  return <bdi class={kind}>{plain(of)}</bdi>;
}

const excerptLength = 200;

/** A reported value. Of a long one, it shows the start, or the part that tells it from some others. */
export function Said({ value, beside = [] }: { value: Value | null | undefined; beside?: Value[] }) {
  if (value === null || value === undefined) return <i class="quiet">no value</i>;
  const text = String(value);
  if (text.length <= excerptLength) return <Name class="value" of={text.trim() ? text : JSON.stringify(text)} />;
  const shared = (other: string) => {
    let n = 0;
    while (n < text.length && text[n] === other[n]) n++;
    return n;
  };
  const partings = beside.map(String).filter((other) => other !== text).map(shared).filter((n) => n >= excerptLength);
  const parts = [text.slice(0, excerptLength), ...[...new Set(partings)].sort((a, b) => a - b).map((n) => text.slice(n - 20, n + 40))];
  return <Name class="value" of={`${parts.join("…")}…`} />;
}

/** A verdict in one line: its shape, its value, and its status unless it is settled. */
export function Shown({ outcome }: { outcome: Outcome }) {
  const mark = markOf(outcome);
  return (
    <span class={`shown ${mark}`}>
      <Icon name={mark} />
      {mark !== "unknown" && <Said value={outcome.value} />}
      {outcome.status !== "settled" && <span class="status">{outcome.status}</span>}
      {outcome.overdue && <span class="status overdue" title={outcome.due && `A new report was due by ${moment(outcome.due)}. The value stands until one comes.`}>overdue</span>}
      {outcome.partial && <span class="status overdue" title="Some member does not share this kind of thing with this network, and may know of a hazard.">partial</span>}
      {outcome.rule === "ruled" && <span class="status">by ruling</span>}
      {outcome.status !== "contested" && !!(outcome.queued ?? outcome.rank) && <span class="status contested">queued</span>}
    </span>
  );
}

/** Who gave a fact's leading input. Where there is too little room, it is never the network that is cut off. */
export function Origin({ of: { source, authority, network } }: { of: Summary }) {
  return authority ? <span class="origin" title={plain(`${source}, for ${authority}, in ${network}`)}><Name of={authority} /> <span class="quiet small">{network}</span></span> : null;
}

export function Problem({ error }: { error: unknown }) {
  return error ? <p class="notice bad" role="alert">{messageOf(error)}</p> : null;
}

/** Says when a read has yet to come, has failed, or is not vouched for by a majority. */
export function Caveat({ live }: { live: Live<{ stale?: boolean }> }) {
  if (live.error && live.at) {
    return <p class="notice hatched" role="alert"><Tag name="stale" /> This is how it stood at {clock(live.at)}. {live.error.message}</p>;
  }
  if (live.error) return <Problem error={live.error} />;
  if (!live.data) return <p class="empty loading" role="status">Loading…</p>;
  return live.data.stale ? <p class="notice hatched"><Tag name="stale" /> No majority of stores confirmed this, so it may lack saved reports.</p> : null;
}

/** Shows what a 404 goes on to say, such as another id under which a thing is closed. */
export function Leads({ error }: { error: Error }) {
  const from = error.message.search(/; (also read|that is unconfirmed)/);
  return from < 0 ? null : <p><b>But note:</b> <Name of={error.message.slice(from + 2)} />.</p>;
}
