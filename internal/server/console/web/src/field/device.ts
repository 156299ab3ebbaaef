import { useEffect, useState } from "preact/hooks";
import { Refusal, Silence } from "../outbox/network";
import { Outbox, type Member, type Report } from "../outbox/outbox";

const page = new URL(".", location.href).href;

/** The store that served the page, or the proxy in front of it. */
export const home = new URL("..", page).href.slice(0, -1);

export const outbox = new Outbox(page);

export const messageOf = (err: unknown) => (err instanceof Error ? err.message : String(err));

export const hasExpired = (err: unknown) => err instanceof Refusal && err.status === 401 && err.message.includes("expired");

/** Says why a call failed, in words for a crew. A store's own words follow, for them to read out to an operator. */
export function explain(err: unknown) {
  if (err instanceof Silence) return "The network cannot be reached from here.";
  if (hasExpired(err)) return "Your sign-in has expired. Reports are kept on this phone until you sign in again.";
  if (err instanceof Refusal && err.status === 401) return "The network no longer accepts this phone. Ask your operator for a new code.";
  return `The network could not do this. If that goes on, tell your operator: “${messageOf(err)}”`;
}

/** Learns which other stores the page may call. Behind a proxy there are none: choosing a store is then the proxy's job. */
async function learnStores() {
  const stores = (await (await fetch("stores")).json()) as string[] | null;
  if (stores?.[0] === home) await outbox.setStores(stores);
}

/** Has the browser send what waits once there is a connection, even if the page is closed by then. Only some can. */
async function sendLater() {
  const worker: ServiceWorkerRegistration & { sync?: { register(tag: string): Promise<void> } } = await navigator.serviceWorker.ready;
  await worker.sync?.register("outbox");
}

export type Device = {
  member?: Member;
  reports: Report[];
  /** Why the last try to reach the network failed. */
  trouble?: Error & { status?: number };
};

const whileWaiting = 5000, whileIdle = 60_000;

/** Follows the outbox, and flushes it for as long as the page is in view. It returns undefined until the outbox has been read. */
export function useDevice() {
  const [device, setDevice] = useState<Device>();
  const [trouble, setTrouble] = useState<Error>();
  useEffect(() => {
    let timer: ReturnType<typeof setTimeout>;
    const look = async () => {
      const [member, reports] = await Promise.all([outbox.member(), outbox.reports()]);
      setDevice({ member, reports });
      return { member, waiting: reports.some((report) => report.state === "waiting") };
    };
    const flush = async () => {
      const { member, waiting } = await look();
      if (waiting) sendLater().catch(() => {});
      if (!member || (document.hidden && !waiting)) return;
      const failure = await outbox.flush().then(() => undefined, (err: Error) => err);
      setTrouble(failure);
      clearTimeout(timer);
      timer = setTimeout(wake, failure ? whileWaiting : whileIdle);
    };
    const wake = () => void flush().catch((err: Error) => setDevice((known) => ({ reports: [], ...known, trouble: err })));
    outbox.addEventListener("change", wake);
    addEventListener("online", wake);
    document.addEventListener("visibilitychange", wake);
    wake();
  }, []);
  const name = device?.member?.name, connected = !trouble;
  useEffect(() => {
    if (connected) learnStores().catch(() => {}); // those that are known stay
  }, [name, connected]);
  return device && { trouble, ...device };
}
