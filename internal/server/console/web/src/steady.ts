import { useRef, useState } from "preact/hooks";

/** How long the pointer may rest on a list before its rows move again. */
const patience = 10_000;

/**
 * Keeps a list's rows where they are while the pointer moves over it, so that a click opens what was aimed at.
 * Each row is still the latest: one that has gone is left with no item, and new ones follow at the end.
 */
export function useSteady<T>(items: T[], keyOf: (item: T) => string, subject: string) {
  const [, redraw] = useState({});
  const held = useRef({ subject, keys: [] as string[], until: 0 });
  const byKey = new Map(items.map((item) => [keyOf(item), item]));
  const holding = held.current.subject === subject && Date.now() < held.current.until && items.length > 0;
  held.current = { ...held.current, subject, keys: [...new Set([...(holding ? held.current.keys : []), ...byKey.keys()])] };
  return {
    rows: held.current.keys.map((key) => ({ key, item: byKey.get(key) })),
    hold: () => void (held.current.until = Date.now() + patience),
    release: () => {
      held.current.until = 0;
      redraw({});
    },
  };
}
