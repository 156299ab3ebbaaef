/** Where the page came from. A proxy may serve a store under a path. */
export const home = new URL(".", location.href).href.slice(0, -1);

// The store that this tab calls. It begins with the one that served the page, and moves on when that fails,
// so that whatever is typed, and the token, stay as they are.
let origins = [home];
let at = 0;

/** Learns once which other stores the page may call. Behind a proxy there are none: choosing a store is then the proxy's job. */
export function learnStores(known: string[] | undefined) {
  if (origins.length === 1 && known?.[0] === home) origins = known;
}

export const storeInUse = () => origins[at] ?? home;

export const hasStandby = () => origins.length > 1;

/** Moves on from a store, unless that has been done. */
export function leaveStore(origin: string) {
  if (origin === storeInUse()) at = (at + 1) % origins.length;
}
