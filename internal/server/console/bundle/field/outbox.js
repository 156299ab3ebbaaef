// src/outbox/clock.ts
var page = crypto.randomUUID();
function read(clock) {
  const timer = performance.now();
  if (clock.page === page) clock.ms += timer - (clock.timer ?? timer);
  Object.assign(clock, { page, timer });
  return new Date(clock.ms).toISOString();
}

// src/outbox/database.ts
var result = (request) => new Promise((resolve, reject) => {
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error ?? new Error("The device's storage failed."));
});
function openDatabase(name) {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => {
    request.result.createObjectStore("settings");
    request.result.createObjectStore("reports", { keyPath: "seq" }).createIndex("state", "state");
  };
  return result(request);
}
async function transact(name, mode, work) {
  const database = await openDatabase(name);
  const tx = database.transaction(["settings", "reports"], mode, { durability: "strict" });
  database.close();
  const done = new Promise((resolve, reject) => {
    tx.oncomplete = resolve;
    tx.onabort = () => reject(tx.error ?? new Error("The device's storage failed."));
  });
  return (await Promise.all([work({ settings: tx.objectStore("settings"), reports: tx.objectStore("reports") }), done]))[0];
}

// src/outbox/network.ts
var Refusal = class extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
  status;
};
var headStart = 3e3;
var patience = 6e4;
async function ask(url, init) {
  const response = await fetch(url, init);
  const type = response.headers.get("Content-Type") ?? "";
  if (response.ok && type.startsWith("application/json")) return await response.json();
  if (!type.includes("problem+json")) throw new Error("No store answered.");
  const { detail } = await response.json();
  throw response.status < 500 && ![408, 429].includes(response.status) ? new Refusal(response.status, detail) : new Error(detail);
}
var favourite = "";
function callAny(urls, path, token, body) {
  const over = new AbortController();
  const init = {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    cache: "no-store",
    signal: over.signal,
    headers: token ? { Authorization: `Bearer ${token}` } : {}
  };
  const untried = [...urls].sort((a, b) => Number(b === favourite) - Number(a === favourite));
  const timers = [];
  let unfailed = untried.length, failure = new Error("No connection.");
  return new Promise((resolve, reject) => {
    const next = () => {
      const url = untried.shift();
      if (url === void 0 || over.signal.aborted) return;
      timers.push(setTimeout(next, headStart));
      ask(url + path, init).then(
        (answer) => {
          favourite = url;
          resolve(answer);
        },
        (err) => {
          if (!(err instanceof TypeError)) failure = err;
          if (err instanceof Refusal || --unfailed === 0) reject(failure);
          else next();
        }
      );
    };
    timers.push(setTimeout(() => reject(failure), patience));
    next();
  }).finally(() => {
    over.abort();
    timers.forEach(clearTimeout);
  });
}

// src/outbox/outbox.ts
var batchSize = 50;
var savedKept = 200;
var newDevice = () => ({ boot: crypto.randomUUID().slice(0, 13), seq: 0, clock: { ms: Date.now() }, secret: crypto.randomUUID(), urls: [] });
var inState = (tables, state, most) => result(tables.reports.index("state").getAll(state, most));
var bare = (urls) => urls.map((url) => url.replace(/\/+$/, ""));
var Outbox = class extends EventTarget {
  #name;
  #others;
  #flushing;
  constructor(name = "entente") {
    super();
    this.#name = name;
    this.#others = new BroadcastChannel(name);
    this.#others.onmessage = () => this.dispatchEvent(new Event("change"));
  }
  /** Trades a one-time code for a token. If the answer is lost, the same device may ask again. */
  async enrol(urls, code) {
    const secret = await this.#update((device) => device.secret);
    const { token } = await callAny(bare(urls), "/v1/codes/redeem", void 0, { code, secret });
    return this.useToken(urls, token);
  }
  /** Enrols with a token. Reports that wait under another name are not this one's to send, so they are shown as refused. */
  async useToken(urls, token) {
    const member = await callAny(bare(urls), "/v1/me", token);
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
    await this.#renew().catch(() => {
    });
    this.#changed();
    return member;
  }
  /** Replaces the stores between which calls fail over. */
  async setStores(urls) {
    await this.#update((device) => device.urls = bare(urls));
  }
  /** Returns who is enrolled, if anyone. It needs no connection. */
  async member() {
    return (await this.#device())?.member;
  }
  /** Resolves once the report is on the device's disk. It needs no connection: flush sends it. */
  async report(observation) {
    const report = await this.#update((device, tables) => {
      if (!device.token) throw new Error("This device is not enrolled.");
      const stored = { seq: ++device.seq, observation, state: "waiting", made: Date.now(), observedAt: read(device.clock), held: device.held };
      tables.reports.add(stored);
      return stored;
    });
    this.#changed();
    return report;
  }
  /** Lists, oldest first, the reports that wait or were refused, and the last 200 that were saved. */
  reports() {
    return transact(this.#name, "readonly", (tables) => result(tables.reports.getAll()));
  }
  /** Takes a refused report off the list. */
  async dismiss(seq) {
    await this.#update(async (_, tables) => (await result(tables.reports.get(seq)))?.state === "refused" && tables.reports.delete(seq));
    this.#changed();
  }
  /** Sends what waits, and renews the time token. If some report still waits, it fails. A store's refusal has its HTTP status in `status`. */
  flush() {
    return this.#flushing ??= this.#drain().finally(() => this.#flushing = void 0);
  }
  /** Reads any route of the API, such as "/v1/places?text=mill". */
  async get(path) {
    return this.#call(path);
  }
  async #call(path, body, as) {
    const device = as ?? await this.#device();
    if (!device?.token) throw new Error("This device is not enrolled.");
    return callAny(device.urls, path, device.token, body);
  }
  async #drain() {
    let most = batchSize, renewed = false;
    const putOff = /* @__PURE__ */ new Map();
    for (; ; ) {
      const { batch, device, sent_at } = await this.#update(async (device2, tables) => {
        const waiting = (await inState(tables, "waiting", most + putOff.size)).filter((report) => !putOff.has(report.seq)).slice(0, most);
        return { batch: waiting.filter((report) => JSON.stringify(report.held) === JSON.stringify(waiting[0]?.held)), device: device2, sent_at: read(device2.clock) };
      });
      if (!batch[0]) {
        if (renewed) break;
        await this.#renew();
        renewed = true;
        continue;
      }
      const observations = batch.map(({ observation, seq, observedAt }) => ({ ...observation, seq, observed_at: observation.observed_at ?? observedAt, dated: observation.observed_at ? true : void 0 }));
      let results;
      try {
        ({ results } = await this.#call("/v1/observations", { boot: device.boot, steady: true, time_token: "unknown", ...batch[0].held, sent_at, observations }, device));
      } catch (err) {
        if (!(err instanceof Refusal && [400, 413].includes(err.status))) throw err;
        [results, most] = [batch.length === 1 ? [{ error: err.message }] : [], 1];
      }
      batch.forEach((report, i) => results[i]?.retry && putOff.set(report.seq, results[i].error));
      await this.#settle(batch, results);
    }
    for (const why of putOff.values()) throw new Error(why);
  }
  async #settle(batch, results) {
    await this.#update(async (_, tables) => {
      for (const [i, report] of batch.entries()) {
        const { id, warnings, error, retry } = results[i] ?? { retry: true };
        const stored = await result(tables.reports.get(report.seq));
        if (!retry && stored && stored.state !== "saved") tables.reports.put({ ...report, state: id ? "saved" : "refused", id, warnings, error });
      }
      for (const old of (await result(tables.reports.index("state").getAllKeys("saved"))).slice(0, -savedKept)) tables.reports.delete(old);
    });
    this.#changed();
  }
  async #renew() {
    const time = await this.#call("/v1/time");
    await this.#update(async (device, tables) => {
      const label = Date.parse(time.earliest);
      read(device.clock);
      if ((label > device.clock.ms || device.seq === 0) && (await inState(tables, "waiting", 1)).length === 0) device.clock.ms = label;
      device.held = { time_token: time.token, time_token_at: read(device.clock) };
    });
  }
  #device() {
    return transact(this.#name, "readonly", (tables) => result(tables.settings.get("device")));
  }
  #update(change) {
    return transact(this.#name, "readwrite", async (tables) => {
      const device = await result(tables.settings.get("device")) ?? newDevice();
      const outcome = await change(device, tables);
      tables.settings.put(device, "device");
      return outcome;
    });
  }
  #changed() {
    this.#others.postMessage("change");
    this.dispatchEvent(new Event("change"));
  }
};
export {
  Outbox
};
