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

/** Forgets the things, and the notes on them that were not sent. The treaty's values stay, since they are the same for everyone and no report can be made without them. */
export const forget = () => Promise.all(names.filter((name) => name !== "vocabulary").map((name) => keep(name, undefined)));
