import type { RefObject } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { keep, recall } from "./kept";
import { current } from "./route";

/** Where the reader is in a list: the rows as they then stood, and which of them had the focus. */
type Place = { list: string; rows: string[]; at: number; top: number };

/** Returns the reader's own row, or else the first that they have yet to reach. Rows above it may have come and gone. */
function resume({ rows, at }: Place, now: string[]) {
  const next = rows.slice(at).find((row) => now.includes(row));
  return next ? now.indexOf(next) : Math.min(now.findLastIndex((row) => rows.includes(row)) + 1, now.length - 1);
}

/**
 * Keeps the reader's place in a list: when they come back to it, and when their row leaves it.
 * A row that has moved must have a new name, or the place would follow it. The result notes that a row has been reached.
 */
export function usePlace(scroll: RefObject<HTMLElement | null>, rows: string[]) {
  const name = `place.${current().page}`;
  const seen = useRef<{ began: boolean; row?: string }>({ began: false });
  useLayoutEffect(() => {
    const { began, row } = seen.current;
    if (!scroll.current || rows.length === 0 || (began && (row === undefined || rows.includes(row)))) return;
    const place = recall<Place>(name);
    seen.current = { began: true };
    const elsewhere = document.activeElement !== document.body && !scroll.current.contains(document.activeElement);
    if (place?.list !== location.hash || (began && elsewhere)) return;
    if (!began) scroll.current.scrollTop = place.top;
    scroll.current.querySelectorAll<HTMLElement>("[data-row]")[resume(place, rows)]?.focus({ preventScroll: began });
  });
  return (row: string) => {
    seen.current.row = row;
    keep(name, { list: location.hash, rows, at: rows.indexOf(row), top: scroll.current?.scrollTop ?? 0 } satisfies Place);
  };
}
