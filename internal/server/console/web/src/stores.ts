import { keep, recall } from "./kept";

/** Where the page came from. A proxy may serve a store under a path. */
export const home = new URL(".", location.href).href.slice(0, -1);

/** Behind a proxy the page may call no other store: choosing one is then the proxy's job. */
const ifCallable = (known: string[] | undefined) => (known?.[0] === home ? known : undefined);

// The store that this tab calls. It begins with the one that served the page, and moves on when that fails,
// so that whatever is typed, and the token, stay as they are.
let inUse = home;
// A store may die just after a reload, before it has named the others again.
let origins = ifCallable(recall("stores")) ?? [home];
let learnt = false;

/** Learns which other stores the page may call. It does so once, since the page's policy is fixed as it loads. */
export function learnStores(known: string[] | undefined) {
  const callable = ifCallable(known);
  if (callable && !learnt) [origins, learnt] = [callable, true];
  if (learnt) keep("stores", origins); // again after a sign-out, which forgets them
}

export const storeInUse = () => inUse;

export const hasStandby = () => origins.length > 1;

/** Moves on from a store, unless that has been done. */
export function leaveStore(origin: string) {
  if (origin === inUse) inUse = origins[origins.indexOf(origin) + 1] ?? home;
}
