// A list of changes says how each fact stood at some time. Only a read of the present can add that it is clear, overdue or partial.
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { call } from "./api";
import { repeat } from "./live";
import { Name, Shown } from "./marks";
import { whyHref } from "./route";
import type { Key, Outcome, Page, Summary } from "./types";

/** Divides ids into lists that a filter takes. One that a list would split or trim goes by itself. */
function listsOf(things: string[]) {
  const mostItems = 100, mostBytes = 6000;
  const lists: string[] = [];
  let list: string[] = [];
  for (const thing of things) {
    if (thing.includes(",") || thing !== thing.trim()) lists.push(thing);
    else if (list.length < mostItems && encodeURIComponent([...list, thing].join()).length <= mostBytes) list.push(thing);
    else list = (lists.push(list.join()), [thing]);
  }
  return [...lists, list.join()].filter(Boolean);
}

export type Present = { name?: string; now?: Summary };

/** Returns a function that gives what one of some facts says now, if that has been read. `edition` changes whenever the list has news. */
export function usePresent(facts: Key[], edition: unknown) {
  const wanted = JSON.stringify([edition, ...new Set(facts.map((f) => f.thing))]);
  const [read, setRead] = useState<{ wanted: string; facts: Map<string, Summary> }>();
  useEffect(() => repeat(15_000, async (signal) => {
    const [, ...things] = JSON.parse(wanted) as string[];
    const ask = (thing: string) => call<Page>("/v1/facts", { params: { thing, names: true, limit: 10_000, stale: true }, signal });
    const pages = await Promise.all(listsOf(things).map(ask)).catch(() => undefined);
    if (!signal.aborted) setRead(pages && { wanted, facts: new Map(pages.flatMap((page) => page.facts).map((f) => [whyHref(f), f])) });
    return !!pages;
  }), [wanted]);
  // A read from before the list's news may be older than its rows, so that gives only names.
  return (key: Key): Present => ({ name: read?.facts.get(whyHref(key))?.name, now: read?.wanted === wanted ? read.facts.get(whyHref(key)) : undefined });
}

const same = (a: Outcome, b: Outcome) => a.status === b.status && String(a.value) === String(b.value) && !a.hazard === !b.hazard && !(a.queued ?? a.rank) === !(b.queued ?? b.rank);

/** What a fact became. It has the picture's marks while it still says that, and otherwise what it says now follows. */
export function Became({ then, now, children }: { then: Outcome; now?: Summary; children: ComponentChildren }) {
  if (!now || same(then, now)) return <><Shown outcome={now ?? then} /> {children}</>;
  return <><Shown outcome={then} /> {children}<div class="now"><span class="quiet small">Now</span> <Shown outcome={now} /></div></>;
}

/** A link to a fact, under its thing's name if it has one. */
export function FactLink({ fact, name, row }: { fact: Key; name?: string; row?: boolean }) {
  return <><a href={whyHref(fact)} data-row={row}><Name of={name ?? fact.thing} /></a>{name && <> <Name class="quiet small" of={fact.thing} /></>}</>;
}
