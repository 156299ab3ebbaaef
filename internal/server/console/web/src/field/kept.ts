// What the page needs with no connection, and could fetch or be told again. It is not in localStorage, which a kill can rob of its last minutes.
import { result, transact } from "../outbox/database";

const database = new URL("kept", location.href).href;
const names = ["places", "recent", "vocabulary", "locate", "drafts", "made"] as const;
type Name = (typeof names)[number];

const kept = new Map<Name, unknown>();

/** Must end before recall is called. */
export const load = () =>
  transact(database, "readonly", async ({ settings }) => {
    for (const name of names) kept.set(name, await result(settings.get(name)));
  }).catch(() => {}); // the outbox fails too, and says why

export const recall = <T>(name: Name) => kept.get(name) as T | undefined;

/** Resolves once the value is on the disk. If there is no room, it lasts as long as the page. */
export async function keep(name: Name, value: unknown) {
  kept.set(name, value);
  await transact(database, "readwrite", ({ settings }) => result(settings.put(value, name))).catch(() => {});
}

/** Changes a list as it is on the disk, where another tab may have changed it since this page read it. Returns this page's own, changed likewise. */
export function amend<T>(name: Name, change: (list: T[]) => T[]) {
  const now = change(listOf<T>(kept.get(name)));
  kept.set(name, now);
  transact(database, "readwrite", async ({ settings }) => result(settings.put(change(listOf<T>(await result(settings.get(name)))), name))).catch(() => {});
  return now;
}

export const recallList = <T>(name: Name) => listOf<T>(kept.get(name));

/** An earlier release kept one new thing, where there is now a list. */
const listOf = <T>(value: unknown) => (Array.isArray(value) ? value : value ? [value] : []) as T[];

/** Forgets the things, and the notes on them that were not sent. The treaty's values stay, since they are the same for everyone and no report can be made without them. */
export const forget = () => Promise.all(names.filter((name) => name !== "vocabulary").map((name) => keep(name, undefined)));
