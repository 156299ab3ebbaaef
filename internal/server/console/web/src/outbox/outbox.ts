// The JavaScript client. A report is numbered, timed and stored in one transaction, and never changes afterwards.
// So however often it is sent, by whichever tab or worker, the network saves it once.
import { isHeavy, mostBytes, nextBatch, rowOf, sizeOf, type Stored, type TimeToken } from "./batch";
import { read, type Clock } from "./clock";
import { result, transact, type Tables } from "./database";
import { lane } from "./lane";
import { callAny, Refusal, Silence, Unavailable, type Call } from "./network";

/** What was seen. See docs/reference/api.md for the fields. */
export type Observation = {
  thing: string;
  attribute: string;
  value?: string | number | boolean;
  withdrawn?: boolean;
  note?: string;
  location?: object;
  confidence?: number;
  age_seconds?: number;
  /** When it was seen, in RFC 3339, if that was not just now. It can only make the report older. */
  observed_at?: string;
  until?: string;
  witness?: string;
  home_only?: boolean;
};

/** Who a token's holder is. */
export type Member = { network: string; name: string; role: string; authority?: string; level?: string };

export type Report = {
  seq: number;
  observation: Observation;
  /** Saved means that a majority of the network's replicas have it on disk. */
  state: "waiting" | "saved" | "refused";
  /** The device's own date when it was made, in milliseconds. It is for people to read, and is not sent. */
  made: number;
  id?: string;
  /** It is saved, but may not count as meant. Show these to a person. */
  warnings?: string[];
  /** Why it was refused, or why it still waits. */
  error?: string;
  /** Who made it, if the device has since been enrolled as someone else. */
  former?: Member;
};

type Result = Pick<Report, "id" | "warnings" | "error"> & { retry?: boolean };
type Device = { boot: string; seq: number; clock: Clock; secret: string; urls: string[]; token?: string; member?: Member; held?: TimeToken };

const savedKept = 200;

/** How many uploads of one report in a row may go unanswered before the rest are left for the next flush. */
const mostUnanswered = 3;

const newDevice = (): Device => ({ boot: crypto.randomUUID().slice(0, 13), seq: 0, clock: { ms: Date.now() }, secret: crypto.randomUUID(), urls: [] });

const inState = (tables: Tables, state: Report["state"], most?: number) => result<Stored[]>(tables.reports.index("state").getAll(state, most));

const bare = (urls: string[]) => urls.map((url) => url.replace(/\/+$/, ""));

const isSame = (a: Member, b: Member) => a.name === b.name && a.network === b.network;

/** Returns an observation as it will be sent. It throws if JSON cannot hold it. */
function asSent(observation: Observation) {
  return JSON.parse(JSON.stringify({ ...observation }, (name, value: unknown) => {
    if (typeof value === "bigint" || (typeof value === "number" && !Number.isFinite(value))) throw new TypeError(`${name}: must be a plain, finite number`);
    return value;
  })) as Observation;
}

/** One device's reports, in IndexedDB. Any number of tabs and workers may use one. It fires "change" when a report or the enrolment does. */
export class Outbox extends EventTarget {
  readonly #name: string;
  readonly #others: BroadcastChannel;
  // The lanes run side by side, so that a new report need not wait for a long upload or for a partition that is down.
  readonly #sendPrompt = lane(() => this.#drain((report) => !report.failures && !isHeavy(report)).then(() => {}));
  readonly #sendRest = lane(async () => {
    const [left] = await this.#drain(() => true);
    if (left) throw new Error(left.error ?? "A report still waits.");
  });

  constructor(name: string = "entente") {
    super();
    this.#name = name;
    this.#others = new BroadcastChannel(name);
    this.#others.onmessage = () => this.dispatchEvent(new Event("change"));
  }

  /** Trades a one-time code for a token. If the answer is lost, the same device may ask again. */
  async enrol(urls: string[], code: string): Promise<Member> {
    const secret = await this.#update((device) => device.secret);
    const { token } = await callAny<{ token: string }>(bare(urls), "/v1/codes/redeem", { body: { code, secret }, sound: (answer) => answer.token });
    return this.useToken(urls, token);
  }

  /** Enrols with a token. Reports that wait under another name are not this one's to send, so they are shown as refused. */
  async useToken(urls: string[], token: string): Promise<Member> {
    const member = await callAny<Member>(bare(urls), "/v1/me", { token, sound: (answer) => answer.name });
    if (!member.level) throw new Error(`${member.name} is enrolled as ${member.role}, and cannot report.`);
    await this.#update(async (device, tables) => {
      const former = device.member;
      if (former && !isSame(former, member)) {
        const error = `It was made by ${former.name}, and is not known to be saved. Report it again if it still holds.`;
        for (const report of await result<Stored[]>(tables.reports.getAll())) {
          const author = report.former ?? former;
          tables.reports.put({ ...report, former: isSame(author, member) ? undefined : author, ...(report.state === "waiting" && { state: "refused", error }) });
        }
        delete device.held;
      }
      Object.assign(device, { urls: bare(urls), token, member });
    });
    await this.#renew().catch(() => {}); // the next flush tries again
    this.#changed();
    return member;
  }

  /** Replaces the stores between which calls fail over. */
  async setStores(urls: string[]): Promise<void> {
    await this.#update((device) => (device.urls = bare(urls)));
  }

  /** Returns the stores between which calls fail over. */
  async stores(): Promise<string[]> {
    return (await this.#device())?.urls ?? [];
  }

  /** Returns who is enrolled, if anyone. It needs no connection. */
  async member(): Promise<Member | undefined> {
    return (await this.#device())?.member;
  }

  /** Resolves once the report is on the device's disk. It needs no connection: flush sends it. */
  async report(observation: Observation): Promise<Report> {
    observation = asSent(observation);
    const report = await this.#update((device, tables) => {
      if (!device.token) throw new Error("This device is not enrolled.");
      const stored: Stored = { seq: ++device.seq, observation, state: "waiting", made: Date.now(), observedAt: read(device.clock), held: device.held };
      tables.reports.add(stored);
      return stored;
    });
    this.#changed();
    return report;
  }

  /** Lists, oldest first, the reports that wait or were refused, and the last 200 that were saved. */
  reports(): Promise<Report[]> {
    return transact(this.#name, "readonly", (tables) => result<Report[]>(tables.reports.getAll()));
  }

  /** Takes a refused report off the list. */
  async dismiss(seq: number): Promise<void> {
    await this.#update(async (_, tables) => (await result<Report | undefined>(tables.reports.get(seq)))?.state === "refused" && tables.reports.delete(seq));
    this.#changed();
  }

  /** Sends what waits, and renews the time token. If some report still waits, it fails. A store's refusal has its HTTP status in `status`. */
  async flush(): Promise<void> {
    try {
      await this.#sendPrompt();
      await this.#renew();
    } catch (err) {
      if (err instanceof Unavailable) await this.#sendRest(); // a store that cannot tell the time may still save
      throw err;
    }
    await this.#sendRest();
  }

  /** Reads any route of the API, such as "/v1/places?text=mill". */
  async get<T>(path: string): Promise<T> {
    return this.#call<T>(path);
  }

  async #call<T>(path: string, call?: Call<T>, as?: Device) {
    const device = as ?? (await this.#device());
    if (!device?.token) throw new Error("This device is not enrolled.");
    return callAny<T>(device.urls, path, { ...call, token: device.token });
  }

  /** Tries once to save each wanted report that has been made by now, and returns all of those that still wait. */
  async #drain(wanted: (report: Stored) => boolean) {
    const last = (await this.#device())?.seq ?? 0, tried = new Set<number>();
    for (let bytes = mostBytes, unanswered = 0; ; ) {
      const { all, device, sent_at } = await this.#update(async (device, tables) => ({ all: await inState(tables, "waiting"), device, sent_at: read(device.clock) }));
      const waiting = all.filter((report) => report.seq <= last);
      const batch = nextBatch(waiting, (report) => !tried.has(report.seq) && wanted(report), bytes);
      if (batch.length === 0 || unanswered === mostUnanswered) return waiting;
      let results: Result[];
      try {
        results = await this.#upload(batch, device, sent_at);
        [bytes, unanswered] = [Math.min(2 * bytes, mostBytes), 0];
      } catch (err) {
        const refused = err instanceof Refusal && [400, 413].includes(err.status);
        if (!(refused || err instanceof Unavailable || err instanceof Silence)) throw err;
        if (err instanceof Silence) await this.#renew(); // if this is answered, the trouble may lie in the batch
        if (batch.length > 1 && !(err instanceof Unavailable)) {
          bytes = sizeOf(...batch) / 2;
          continue;
        }
        if (err instanceof Silence) unanswered++;
        results = batch.map(() => ({ error: err.message, retry: !refused }));
      }
      for (const report of batch) tried.add(report.seq);
      await this.#settle(batch, results);
    }
  }

  async #upload(batch: Stored[], device: Device, sent_at: string) {
    if (sizeOf(...batch) === Infinity) throw new Refusal(400, "JSON cannot hold this report.");
    // With no time token the reports' age is unknown, since the clock stands still.
    const body = { boot: device.boot, steady: true, time_token: "unknown", ...batch[0]?.held, sent_at, observations: batch.map(rowOf) };
    const slowness = Math.min(1 + (batch[0]?.failures ?? 0), 8);
    return (await this.#call<{ results: Result[] }>("/v1/observations", { body, slowness, sound: (answer) => answer.results?.length === batch.length }, device)).results;
  }

  async #settle(batch: Stored[], results: Result[]) {
    let settled = false;
    await this.#update(async (_, tables) => {
      for (const [i, { seq }] of batch.entries()) {
        const { id, warnings, error, retry } = results[i] ?? { retry: true };
        const stored = await result<Stored | undefined>(tables.reports.get(seq)); // another tab may have had its answer first
        if (retry && stored?.state === "waiting") tables.reports.put({ ...stored, error, failures: (stored.failures ?? 0) + 1 });
        if (retry || !stored || stored.state === "saved") continue;
        tables.reports.put({ ...stored, state: id ? "saved" : "refused", id, warnings, error });
        settled = true;
      }
      for (const old of (await result<number[]>(tables.reports.index("state").getAllKeys("saved"))).slice(0, -savedKept)) tables.reports.delete(old);
    });
    // A page that flushes at each change would otherwise send a report that must wait again and again.
    if (settled) this.#changed();
  }

  async #renew() {
    const time = await this.#call<{ token: string; earliest: string }>("/v1/time", { sound: (answer) => answer.token });
    await this.#update(async (device, tables) => {
      // While no report depends on it, the clock may be set, so that its readings look like dates. It never goes back past a report.
      const label = Date.parse(time.earliest);
      read(device.clock);
      if ((label > device.clock.ms || device.seq === 0) && (await inState(tables, "waiting", 1)).length === 0) device.clock.ms = label;
      device.held = { time_token: time.token, time_token_at: read(device.clock) };
    });
  }

  #device() {
    return transact(this.#name, "readonly", (tables) => result<Device | undefined>(tables.settings.get("device")));
  }

  #update<T>(change: (device: Device, tables: Tables) => T | Promise<T>) {
    return transact(this.#name, "readwrite", async (tables) => {
      const device = (await result<Device | undefined>(tables.settings.get("device"))) ?? newDevice();
      const outcome = await change(device, tables);
      tables.settings.put(device, "device");
      return outcome;
    });
  }

  #changed() {
    this.#others.postMessage("change");
    this.dispatchEvent(new Event("change"));
  }
}
