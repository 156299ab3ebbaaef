// Which of the waiting reports go next. It follows the Go client: none holds up the others, and none overtakes one that it corrects, or that keeps it at home.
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

/** Returns the numbers of the reports that an observation repeats or cites, on any thing. Those of other boots only make it go in order. */
const numbersIn = (observation: Observation) =>
  Object.entries({ ...observation }).flatMap(([name, given]) => (["repeats", "cites"].includes(name) ? [given].flat() : [])).map((named) => (named as { seq?: number } | undefined)?.seq);

/** Is the same for any two ids that a store may take for one. Two that are wrongly taken so are only sent in order. */
const thingOf = ({ observation }: Stored) =>
  String(observation?.thing).normalize("NFKD").toLowerCase().toUpperCase().replace(/[^\p{L}\p{N}]|[0\p{Lm}\p{Default_Ignorable_Code_Point}]/gu, "");

/** Leaves out each report that must wait for an earlier one, which decides whether it may leave the network. */
function freeToGo(waiting: Stored[]) {
  const earlier = new Map<string, boolean>(); // whether one of a thing's reports may be home-only
  const secrets = new Set<number | undefined>(); // the numbers of all those
  let marked = false; // whether one of them is, so that its bulletin may be told again under a linked id
  return waiting.filter((report) => {
    const o = { ...report.observation }, thing = thingOf(report), secret = earlier.get(thing);
    earlier.set(thing, !!secret || !!o.home_only || (leans(o) && !o.withdrawn));
    const waits = numbersIn(o).some((seq) => secrets.has(seq)) || (marked && "bulletin" in o && !!o.bulletin && !o.withdrawn);
    marked ||= !!o.home_only;
    if (o.home_only || leans(o) || /[0-9a-f]{32}/i.test([o.note, o.value].join())) secrets.add(report.seq);
    return !waits && (secret === undefined || !leans(o) || !(secret || o.withdrawn));
  });
}

/** A report of up to this size is taken not to fail for its size, so the later ones on its fact lose nothing by waiting for it. */
const smallBytes = 2 << 10;

/** A correction that is made within so many milliseconds goes under the time token of the report that it corrects. */
const soonAfter = 60_000;

/** Gives each report the last small one before it on its fact, and the most failures of all those that it must follow. */
function inLine(free: Stored[]) {
  const last = new Map<string, { report: Stored; failures: number }>();
  return free.map((report) => {
    const fact = `${report.observation?.thing}\n${report.observation?.attribute}`, size = sizeOf(report), ahead = last.get(fact);
    const place = { report, size, ahead: ahead?.report, failures: Math.max(report.failures ?? 0, ahead?.failures ?? 0) };
    if (size <= smallBytes) last.set(fact, place);
    return place;
  });
}

/** Returns the next batch of the wanted reports among all that wait. Light ones go first, and of those the ones that have failed least. */
export function nextBatch(waiting: Stored[], wanted: (report: Stored) => boolean, bytes: number) {
  const batch: Stored[] = [];
  const queue = inLine(freeToGo(waiting)).filter(({ report }) => wanted(report))
    .sort((a, b) => Number(a.size > mostBytes) - Number(b.size > mostBytes) || a.failures - b.failures);
  for (const { report, size, ahead } of queue) {
    // One that arrived after its correction would look like the first report of a device that had restarted.
    if (ahead && !batch.includes(ahead)) continue;
    // A batch has one time token, which the device held before it made any of the reports.
    const corrects = ahead && batch[0]?.held && Math.abs(report.made - batch[0].made) < soonAfter;
    if (batch[0] && !corrects && JSON.stringify(report.held) !== JSON.stringify(batch[0].held)) continue;
    if (batch[0] && (size > bytes || batch.length === mostRows)) break;
    batch.push(report);
    bytes -= size;
  }
  return batch;
}
