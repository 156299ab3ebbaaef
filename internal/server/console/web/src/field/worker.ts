// The service worker. It serves the page with no connection, and where the browser allows, sends reports after the page is closed.
import { Outbox } from "../outbox/outbox";

/** The page's files with the SHA-256 of each, and a digest of them all, from the build. */
declare const FILES: Record<string, string>, DIGEST: string;

// The types of a page and of a worker cannot be loaded together, so these are the few that are used.
type Lasting = Event & { waitUntil(work: Promise<unknown>): void };
declare const self: {
  registration: { scope: string };
  clients: { claim(): Promise<void> };
  skipWaiting(): Promise<void>;
  addEventListener(type: "install" | "activate" | "sync", listener: (event: Lasting) => void): void;
  addEventListener(type: "fetch", listener: (event: Lasting & { request: Request; respondWith(answer: Promise<Response>): void }) => void): void;
};

const page = self.registration.scope, cacheName = `${page} ${DIGEST}`;

/** Keeps a file, or with no name the page itself, unless something on the way has answered with a notice of its own. */
async function keep(file: string) {
  const answer = await fetch(page + file, { redirect: "error", cache: "no-cache", integrity: FILES[file] });
  // The page is known by its title, since some proxies add to every page.
  if (!answer.ok || (!file && !(await answer.clone().text()).includes("<title>Entente field</title>"))) throw new Error(`No store served ${page}${file}.`);
  await (await caches.open(cacheName)).put(page + file, answer);
}

async function dropOtherReleases() {
  for (const name of await caches.keys()) if (name.startsWith(`${page} `) && name !== cacheName) await caches.delete(name);
}

self.addEventListener("install", (event) => event.waitUntil(Promise.all(["", ...Object.keys(FILES)].map(keep)).then(() => self.skipWaiting())));

self.addEventListener("activate", (event) => event.waitUntil(dropOtherReleases().then(() => self.clients.claim())));

self.addEventListener("sync", (event) => event.waitUntil(new Outbox(page).flush()));

self.addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/[?#].*/, "");
  if (url !== page && !Object.keys(FILES).some((file) => url === page + file)) return;
  event.respondWith(caches.match(url, { cacheName, ignoreVary: true }).then((kept) => kept ?? fetch(event.request)));
  // The page's headers name the stores that it may call, which follow the network's map.
  if (url === page) event.waitUntil(keep("").catch(() => {}));
});
