// The service worker. It serves the page with no connection, and where the browser allows, sends reports after the page is closed.
import { Outbox } from "../outbox/outbox";

/** The page's files, and a digest of them, from the build. */
declare const FILES: string[], DIGEST: string;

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

const keep = async (files: string[]) => (await caches.open(cacheName)).addAll(files.map((file) => new Request(file, { redirect: "error" })));

async function dropOtherReleases() {
  for (const name of await caches.keys()) if (name.startsWith(`${page} `) && name !== cacheName) await caches.delete(name);
}

self.addEventListener("install", (event) => event.waitUntil(keep([page, ...FILES]).then(() => self.skipWaiting())));

self.addEventListener("activate", (event) => event.waitUntil(dropOtherReleases().then(() => self.clients.claim())));

self.addEventListener("sync", (event) => event.waitUntil(new Outbox(page).flush()));

self.addEventListener("fetch", (event) => {
  const url = event.request.url.replace(/[?#].*/, "");
  if (url !== page && !FILES.some((file) => url === page + file)) return;
  event.respondWith(caches.match(url, { cacheName, ignoreVary: true }).then((kept) => kept ?? fetch(event.request)));
  // The page's headers name the stores that it may call, which follow the network's map.
  if (url === page) event.waitUntil(keep([page]).catch(() => {}));
});
