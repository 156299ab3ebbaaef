/**
 * A steady clock that outlives the page: it never runs ahead of true time, though it may stand still.
 * It counts only the time between two readings by one page, on that page's monotonic timer. So the phone's date
 * may be anything, and time spent closed, asleep or switched off widens a report's stamp and leaves it true.
 */
export type Clock = { ms: number; page?: string; timer?: number };

const page = crypto.randomUUID();

/** Advances a clock, and returns its reading as the API takes it. The caller stores the clock in the same transaction. */
export function read(clock: Clock) {
  const timer = performance.now();
  if (clock.page === page) clock.ms += timer - (clock.timer ?? timer);
  Object.assign(clock, { page, timer });
  return new Date(clock.ms).toISOString();
}
