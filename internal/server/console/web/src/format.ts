import type { Interval } from "./types";

const whole = new Intl.NumberFormat("en");
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 2 });

export const count = (n: number) => whole.format(n);
export const roughly = (n: number) => (n < 1000 ? String(n) : brief.format(n));
export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const listed = (items: string[], type: Intl.ListFormatType = "conjunction") => new Intl.ListFormat("en", { type }).format(items);

/** Shows the marks that reorder text as their numbers. Left in, they let one word pass for another. */
export const plain = (text: string) => text.replace(/\p{Bidi_Control}/gu, (mark) => `‹U+${mark.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}›`);

/** Spells a span of time in its two largest units. */
export function span(ms: number) {
  const s = Math.max(0, Math.round(ms / 1000));
  const both = (large: number, unit: string, small: number, subunit: string) => `${large} ${unit}${small ? ` ${small} ${subunit}` : ""}`;
  if (s < 60) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min`;
  if (s < 172_800) return both(Math.floor(s / 3600), "h", Math.floor(s / 60) % 60, "min");
  return both(Math.floor(s / 86_400), "d", Math.floor(s / 3600) % 24, "h");
}

const formatter = (options: Intl.DateTimeFormatOptions) => {
  const f = new Intl.DateTimeFormat("en-GB", options);
  return (at: string | number) => f.format(new Date(at));
};

/** Is formatter for a date, which has its year unless that is this computer's. */
const dated = (options: Intl.DateTimeFormatOptions) => {
  const [thisYear, another] = [formatter(options), formatter({ ...options, year: "numeric" })];
  return (at: string | number) => (new Date(at).getFullYear() === new Date().getFullYear() ? thisYear : another)(at);
};

// All in the browser's time zone.
export const clock = formatter({ timeStyle: "medium" });
export const minute = formatter({ timeStyle: "short" });
export const day = dated({ day: "numeric", month: "short" });
export const moment = dated({ day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" });
export const zoneName = new Intl.DateTimeFormat().resolvedOptions().timeZone;
export const zone = new Intl.DateTimeFormat("en-GB", { timeZoneName: "short" }).formatToParts().find((p) => p.type === "timeZoneName")?.value;

/** Says when a report was made, claiming no more than its stamp does. */
export function interval({ earliest, latest }: Interval) {
  if (!latest) return earliest ? `after ${moment(earliest)}` : "at an unknown time";
  if (!earliest) return `some time before ${moment(latest)}`;
  if (moment(earliest) === moment(latest)) return moment(latest);
  return `${moment(earliest)} to ${day(earliest) === day(latest) ? clock(latest) : moment(latest)}`;
}
