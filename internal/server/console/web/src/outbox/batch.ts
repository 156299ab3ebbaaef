// Which of the waiting reports go next. It follows the Go client: none holds up the others, and none overtakes one that keeps it at home.
import type { Observation, Report } from "./outbox";

export type TimeToken = { time_token: string; time_token_at: string };

/** A report as the device keeps it. `failures` counts the times that it was sent and had to go on waiting. */
export type Stored = Report & { observedAt: string; held?: TimeToken; failures?: number };

const mostRows = 50;

/** No batch is larger, unless it is one heavy report. */
export const mostBytes = 16 << 10;

export const rowOf = ({ observation, seq, observedAt }: Stored) =>
  ({ ...observation, seq, observed_at: observation.observed_at ?? observedAt, dated: observation.observed_at ? true : undefined });

/** Returns about the bytes that some reports add to a batch. */
export function sizeOf(...reports: Stored[]) {
  try {
    return JSON.stringify(reports.map(rowOf)).length;
  } catch {
    return Infinity; // earlier releases stored what JSON cannot hold
  }
}

export const isHeavy = (report: Stored) => sizeOf(report) > mostBytes;

/** Reports whether a store reads an observation in the light of earlier ones on its thing. */
const leans = (observation: Observation) => Object.entries({ ...observation }).some(([name, given]) => given && ["withdrawn", "repeats", "ruling", "bulletin", "cites"].includes(name));

/** Is the same for any two ids that a store may take for one. Two that are wrongly taken so are only sent in order. */
const thingOf = ({ observation }: Stored) =>
  String(observation?.thing).normalize("NFKD").toLowerCase().toUpperCase().replace(/[^\p{L}\p{N}]|[0\p{Lm}\p{Default_Ignorable_Code_Point}]/gu, "");

/** Leaves out each report that must wait for an earlier one, which decides whether it may leave the network. */
export function freeToGo(waiting: Stored[]) {
  const earlier = new Map<string, boolean>(); // whether one of a thing's reports may be home-only
  return waiting.filter((report) => {
    const o = { ...report.observation }, thing = thingOf(report), secret = earlier.get(thing);
    earlier.set(thing, !!secret || !!o.home_only || (leans(o) && !o.withdrawn));
    return secret === undefined || !leans(o) || !(secret || o.withdrawn);
  });
}

/** Returns the next batch of some reports. Light ones go first, and of those the ones that have failed least. */
export function nextBatch(reports: Stored[], bytes: number) {
  const queue = reports.map((report) => ({ report, size: sizeOf(report) }))
    .sort((a, b) => Number(a.size > mostBytes) - Number(b.size > mostBytes) || (a.report.failures ?? 0) - (b.report.failures ?? 0));
  const batch: Stored[] = [];
  for (const { report, size } of queue) {
    // A batch has one time token, which the device held before it made any of the reports.
    if (batch[0] && JSON.stringify(report.held) !== JSON.stringify(batch[0].held)) continue;
    if (batch[0] && (size > bytes || batch.length === mostRows)) break;
    batch.push(report);
    bytes -= size;
  }
  return batch;
}
