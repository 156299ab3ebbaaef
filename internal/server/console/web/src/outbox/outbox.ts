// The JavaScript client. A report is numbered, timed and stored in one transaction, and never changes afterwards.
// So however often it is sent, by whichever tab or worker, the network saves it once.
import { read, type Clock } from "./clock";
import { result, transact, type Tables } from "./database";
import { callAny, Refusal } from "./network";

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
  error?: string;
};

type TimeToken = { time_token: string; time_token_at: string };
type Stored = Report & { observedAt: string; held?: TimeToken };
type Result = Pick<Report, "id" | "warnings" | "error"> & { retry?: boolean };
type Device = { boot: string; seq: number; clock: Clock; secret: string; urls: string[]; token?: string; member?: Member; held?: TimeToken };

const batchSize = 50, savedKept = 200;

const newDevice = (): Device => ({ boot: crypto.randomUUID().slice(0, 13), seq: 0, clock: { ms: Date.now() }, secret: crypto.randomUUID(), urls: [] });

const inState = (tables: Tables, state: Report["state"], most?: number) => result<Stored[]>(tables.reports.index("state").getAll(state, most));

const bare = (urls: string[]) => urls.map((url) => url.replace(/\/+$/, ""));

/** One device's reports, in IndexedDB. Any number of tabs and workers may use one. It fires "change" when a report or the enrolment does. */
export class Outbox extends EventTarget {
  readonly #name: string;
  readonly #others: BroadcastChannel;
  #flushing?: Promise<void>;

  constructor(name: string = "entente") {
    super();
    this.#name = name;
    this.#others = new BroadcastChannel(name);
    this.#others.onmessage = () => this.dispatchEvent(new Event("change"));
  }

  /** Trades a one-time code for a token. If the answer is lost, the same device may ask again. */
  async enrol(urls: string[], code: string): Promise<Member> {
    const secret = await this.#update((device) => device.secret);
    const { token } = await callAny<{ token: string }>(bare(urls), "/v1/codes/redeem", undefined, { code, secret });
    return this.useToken(urls, token);
  }

  /** Enrols with a token. Reports that wait under another name are not this one's to send, so they are shown as refused. */
  async useToken(urls: string[], token: string): Promise<Member> {
    const member = await callAny<Member>(bare(urls), "/v1/me", token);
    if (!member.level) throw new Error(`${member.name} is enrolled as ${member.role}, and cannot report.`);
    await this.#update(async (device, tables) => {
      const former = device.member;
      if (former && (former.name !== member.name || former.network !== member.network)) {
        const error = `It was made by ${former.name}, and is not known to be saved. Report it again if it still holds.`;
        for (const report of await inState(tables, "waiting")) tables.reports.put({ ...report, state: "refused", error });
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

  /** Returns who is enrolled, if anyone. It needs no connection. */
  async member(): Promise<Member | undefined> {
    return (await this.#device())?.member;
  }

  /** Resolves once the report is on the device's disk. It needs no connection: flush sends it. */
  async report(observation: Observation): Promise<Report> {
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
  flush(): Promise<void> {
    return (this.#flushing ??= this.#drain().finally(() => (this.#flushing = undefined)));
  }

  /** Reads any route of the API, such as "/v1/places?text=mill". */
  async get<T>(path: string): Promise<T> {
    return this.#call<T>(path);
  }

  async #call<T>(path: string, body?: object, as?: Device) {
    const device = as ?? (await this.#device());
    if (!device?.token) throw new Error("This device is not enrolled.");
    return callAny<T>(device.urls, path, device.token, body);
  }

  async #drain() {
    let most = batchSize, renewed = false;
    const putOff = new Map<number, string | undefined>();
    for (;;) {
      const { batch, device, sent_at } = await this.#update(async (device, tables) => {
        const waiting = (await inState(tables, "waiting", most + putOff.size)).filter((report) => !putOff.has(report.seq)).slice(0, most);
        // A batch has one time token, which the device held before it made any of the reports. With none their age is unknown, since the clock stands still.
        return { batch: waiting.filter((report) => JSON.stringify(report.held) === JSON.stringify(waiting[0]?.held)), device, sent_at: read(device.clock) };
      });
      if (!batch[0]) {
        if (renewed) break;
        await this.#renew(); // a report may be made meanwhile, so look once more
        renewed = true;
        continue;
      }
      const observations = batch.map(({ observation, seq, observedAt }) => ({ ...observation, seq, observed_at: observation.observed_at ?? observedAt, dated: observation.observed_at ? true : undefined }));
      let results: Result[];
      try {
        ({ results } = await this.#call<{ results: Result[] }>("/v1/observations", { boot: device.boot, steady: true, time_token: "unknown", ...batch[0].held, sent_at, observations }, device));
      } catch (err) {
        // One report that no store can take must not hold up the rest.
        if (!(err instanceof Refusal && [400, 413].includes(err.status))) throw err;
        [results, most] = [batch.length === 1 ? [{ error: err.message }] : [], 1];
      }
      batch.forEach((report, i) => results[i]?.retry && putOff.set(report.seq, results[i].error));
      await this.#settle(batch, results);
    }
    for (const why of putOff.values()) throw new Error(why);
  }

  async #settle(batch: Stored[], results: Result[]) {
    await this.#update(async (_, tables) => {
      for (const [i, report] of batch.entries()) {
        const { id, warnings, error, retry } = results[i] ?? { retry: true };
        const stored = await result<Report | undefined>(tables.reports.get(report.seq)); // another tab may have had its answer first
        if (!retry && stored && stored.state !== "saved") tables.reports.put({ ...report, state: id ? "saved" : "refused", id, warnings, error });
      }
      for (const old of (await result<number[]>(tables.reports.index("state").getAllKeys("saved"))).slice(0, -savedKept)) tables.reports.delete(old);
    });
    this.#changed();
  }

  async #renew() {
    const time = await this.#call<{ token: string; earliest: string }>("/v1/time");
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
