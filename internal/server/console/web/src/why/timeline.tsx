import { clock, day, minute } from "../format";
import type { Report } from "../types";

/** A stretch of the home timeline, in milliseconds. */
export type Window = { from: number; to: number };

/** A window as one network's timeline labels it. */
export const shifted = ({ from, to }: Window, by: number): Window => ({ from: from + by, to: to + by });

/** Returns a window that holds all bounds of the reports, given how far ahead each network's timeline reads. */
export function windowOf(reports: Report[], ahead: (network: string) => number): Window {
  const times = reports.flatMap((r) => [r.earliest, r.latest].flatMap((at) => (at ? [Date.parse(at) - ahead(r.network)] : [])));
  const [first, last] = times.length ? [Math.min(...times), Math.max(...times)] : [0, 0];
  const margin = Math.max(0.08 * (last - first), (10_000 - (last - first)) / 2);
  return { from: first - margin, to: last + margin };
}

const percent = ({ from, to }: Window, at: number) => (100 * (at - from)) / (to - from);

const steps = [2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21_600, 43_200, 86_400].map((s) => 1000 * s);

function ticks(w: Window) {
  const rough = (w.to - w.from) / 5;
  const step = steps.find((s) => s >= rough) ?? 86_400_000 * Math.ceil(rough / 86_400_000);
  const local = -60_000 * new Date(w.from).getTimezoneOffset();
  const label = step < 60_000 ? clock : step < 21_600_000 ? minute : step < 86_400_000 ? (at: number) => `${day(at)} ${minute(at)}` : day;
  const all = [];
  for (let at = Math.ceil((w.from + local) / step) * step - local; at < w.to; at += step) all.push({ at, left: `${percent(w, at)}%`, label: label(at) });
  return all;
}

export function Axis({ window: w }: { window: Window }) {
  return <div class="axis" aria-hidden="true">{ticks(w).map((t) => <span key={t.at} style={{ left: t.left }}>{t.label}</span>)}</div>;
}

/** The interval in which a report was made. An end with no bound runs off the edge, dashed. */
export function Bar({ report: { earliest, latest }, window: w }: { report: Report; window: Window }) {
  const left = earliest ? percent(w, Date.parse(earliest)) : 0;
  const right = latest ? percent(w, Date.parse(latest)) : 100;
  return (
    <div class="track" aria-hidden="true">
      {ticks(w).map((t) => <i key={t.at} style={{ left: t.left }} />)}
      <b class={`${earliest ? "" : "no-start"} ${latest ? "" : "no-end"}`} style={{ left: `${left}%`, width: `${Math.max(0, right - left)}%` }} />
    </div>
  );
}
