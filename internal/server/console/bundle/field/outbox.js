// src/outbox/batch.ts
var mostRows = 50;
var mostBytes = 16 << 10;
var rowOf = ({ observation, seq, observedAt }) => ({ ...observation, seq, observed_at: observation.observed_at ?? observedAt, dated: observation.observed_at ? true : void 0 });
function sizeOf(...reports) {
  try {
    return JSON.stringify(reports.map(rowOf)).length;
  } catch {
    return Infinity;
  }
}
var isHeavy = (report) => sizeOf(report) > mostBytes;
var leans = (observation) => Object.entries({ ...observation }).some(([name, given]) => given && ["withdrawn", "repeats", "ruling", "bulletin", "cites"].includes(name));
var numbersIn = (observation) => Object.entries({ ...observation }).flatMap(([name, given]) => ["repeats", "cites"].includes(name) ? [given].flat() : []).map((named) => named?.seq);
var thingOf = ({ observation }) => String(observation?.thing).normalize("NFKD").toLowerCase().toUpperCase().replace(/[^\p{L}\p{N}]|[0\p{Lm}\p{Default_Ignorable_Code_Point}]/gu, "");
function freeToGo(waiting) {
  const earlier = /* @__PURE__ */ new Map();
  const secrets = /* @__PURE__ */ new Set();
  let marked = false;
  return waiting.filter((report) => {
    const o = { ...report.observation }, thing = thingOf(report), secret = earlier.get(thing);
    earlier.set(thing, !!secret || !!o.home_only || leans(o) && !o.withdrawn);
    const waits = numbersIn(o).some((seq) => secrets.has(seq)) || marked && "bulletin" in o && !!o.bulletin && !o.withdrawn;
    marked ||= !!o.home_only;
    if (o.home_only || leans(o) || /[0-9a-f]{32}/i.test([o.note, o.value].join())) secrets.add(report.seq);
    return !waits && (secret === void 0 || !leans(o) || !(secret || o.withdrawn));
  });
}
var smallBytes = 2 << 10;
var soonAfter = 6e4;
function inLine(free) {
  const last = /* @__PURE__ */ new Map();
  return free.map((report) => {
    const fact = `${report.observation?.thing}
${report.observation?.attribute}`, size = sizeOf(report), ahead = last.get(fact);
    const place = { report, size, ahead: ahead?.report, failures: Math.max(report.failures ?? 0, ahead?.failures ?? 0) };
    if (size <= smallBytes) last.set(fact, place);
    return place;
  });
}
function nextBatch(waiting, wanted, bytes) {
  const batch = [];
  const queue = inLine(freeToGo(waiting)).filter(({ report }) => wanted(report)).sort((a, b) => Number(a.size > mostBytes) - Number(b.size > mostBytes) || a.failures - b.failures);
  for (const { report, size, ahead } of queue) {
    if (ahead && !batch.includes(ahead)) continue;
    const corrects = ahead && batch[0]?.held && Math.abs(report.made - batch[0].made) < soonAfter;
    if (batch[0] && !corrects && JSON.stringify(report.held) !== JSON.stringify(batch[0].held)) continue;
    if (batch[0] && (size > bytes || batch.length === mostRows)) break;
    batch.push(report);
    bytes -= size;
  }
  return batch;
}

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

// src/outbox/lane.ts
function lane(work) {
  let last = Promise.resolve();
  let next;
  return () => {
    next ??= last.then(() => {
      next = void 0;
      return work();
    });
    last = next.catch(() => {
    });
    return next;
  };
}

// src/outbox/network.ts
var Refusal = class extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
  status;
};
var Unavailable = class extends Error {
};
var Silence = class extends Error {
};
var headStart = 3e3;
var patience = 6e4;
var msPerByte = 1;
async function ask(url, init, sound) {
  const response = await fetch(url, init).catch(() => void 0);
  if (!response) throw new Silence("No connection.");
  const type = response.headers.get("Content-Type") ?? "", { status } = response;
  const answer = await response.json().catch(() => void 0);
  if (response.ok && type.startsWith("application/json") && answer && (!sound || sound(answer))) return answer;
  if (!type.includes("problem+json") || !answer?.detail) throw new Silence(`No store answered; something on the way said ${status}.`);
  throw status >= 500 ? new Unavailable(answer.detail) : status === 408 ? new Silence(answer.detail) : status === 429 ? new Error(answer.detail) : new Refusal(status, answer.detail);
}
var favourite = "";
function callAny(urls, path, { token, body, sound, slowness = 1 }) {
  const over = new AbortController();
  const text = body && JSON.stringify(body), upload = new Blob([text ?? ""]).size * msPerByte;
  const init = {
    method: body ? "POST" : "GET",
    body: text,
    cache: "no-store",
    signal: over.signal,
    headers: token ? { Authorization: `Bearer ${token}` } : {}
  };
  const untried = [...urls].sort((a, b) => Number(b === favourite) - Number(a === favourite));
  const timers = [];
  let unfailed = untried.length, failure = new Silence("No connection.");
  return new Promise((resolve, reject) => {
    const next = () => {
      const url = untried.shift();
      if (url === void 0 || over.signal.aborted) return;
      timers.push(setTimeout(next, headStart + upload));
      ask(url + path, init, sound).then(
        (answer) => {
          favourite = url;
          resolve(answer);
        },
        (err) => {
          if (failure instanceof Silence || !(err instanceof Silence)) failure = err;
          if (err instanceof Refusal || --unfailed === 0) reject(failure);
          else next();
        }
      );
    };
    timers.push(setTimeout(() => reject(failure), patience + upload * slowness));
    next();
  }).finally(() => {
    over.abort();
    timers.forEach(clearTimeout);
  });
}

// src/outbox/outbox.ts
var savedKept = 200;
var mostUnanswered = 3;
var newDevice = () => ({ boot: crypto.randomUUID().slice(0, 13), seq: 0, clock: { ms: Date.now() }, secret: crypto.randomUUID(), urls: [] });
var inState = (tables, state, most) => result(tables.reports.index("state").getAll(state, most));
var bare = (urls) => urls.map((url) => url.replace(/\/+$/, ""));
var isSame = (a, b) => a.name === b.name && a.network === b.network;
function asSent(observation) {
  return JSON.parse(JSON.stringify({ ...observation }, (name, value) => {
    if (typeof value === "bigint" || typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`${name}: must be a plain, finite number`);
    return value;
  }));
}
var Outbox = class extends EventTarget {
  #name;
  #others;
  // The lanes run side by side, so that a new report need not wait for a long upload or for a partition that is down.
  #sendPrompt = lane(() => this.#drain((report) => !report.failures && !isHeavy(report)).then(() => {
  }));
  #sendRest = lane(async () => {
    const [left] = await this.#drain(() => true);
    if (left) throw new Error(left.error ?? "A report still waits.");
  });
  constructor(name = "entente") {
    super();
    this.#name = name;
    this.#others = new BroadcastChannel(name);
    this.#others.onmessage = () => this.dispatchEvent(new Event("change"));
  }
  /** Trades a one-time code for a token. If the answer is lost, the same device may ask again. */
  async enrol(urls, code) {
    const secret = await this.#update((device) => device.secret);
    const { token } = await callAny(bare(urls), "/v1/codes/redeem", { body: { code, secret }, sound: (answer) => answer.token });
    return this.useToken(urls, token);
  }
  /** Enrols with a token. Reports that wait under another name are not this one's to send, so they are shown as refused. */
  async useToken(urls, token) {
    const member = await callAny(bare(urls), "/v1/me", { token, sound: (answer) => answer.name });
    if (!member.level) throw new Error(`${member.name} is enrolled as ${member.role}, and cannot report.`);
    await this.#update(async (device, tables) => {
      const former = device.member;
      if (former && !isSame(former, member)) {
        const error = `It was made by ${former.name}, and is not known to be saved. Report it again if it still holds.`;
        for (const report of await result(tables.reports.getAll())) {
          const author = report.former ?? former;
          tables.reports.put({ ...report, former: isSame(author, member) ? void 0 : author, ...report.state === "waiting" && { state: "refused", error } });
        }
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
  /** Returns the stores between which calls fail over. */
  async stores() {
    return (await this.#device())?.urls ?? [];
  }
  /** Returns who is enrolled, if anyone. It needs no connection. */
  async member() {
    return (await this.#device())?.member;
  }
  /** Resolves once the report is on the device's disk. It needs no connection: flush sends it. */
  async report(observation) {
    observation = asSent(observation);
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
  async flush() {
    try {
      await this.#sendPrompt();
      await this.#renew();
    } catch (err) {
      if (err instanceof Unavailable) await this.#sendRest();
      throw err;
    }
    await this.#sendRest();
  }
  /** Reads any route of the API, such as "/v1/places?text=mill". */
  async get(path) {
    return this.#call(path);
  }
  async #call(path, call, as) {
    const device = as ?? await this.#device();
    if (!device?.token) throw new Error("This device is not enrolled.");
    return callAny(device.urls, path, { ...call, token: device.token });
  }
  /** Tries once to save each wanted report that has been made by now, and returns all of those that still wait. */
  async #drain(wanted) {
    const last = (await this.#device())?.seq ?? 0, tried = /* @__PURE__ */ new Set();
    for (let bytes = mostBytes, unanswered = 0; ; ) {
      const { all, device, sent_at } = await this.#update(async (device2, tables) => ({ all: await inState(tables, "waiting"), device: device2, sent_at: read(device2.clock) }));
      const waiting = all.filter((report) => report.seq <= last);
      const batch = nextBatch(waiting, (report) => !tried.has(report.seq) && wanted(report), bytes);
      if (batch.length === 0 || unanswered === mostUnanswered) return waiting;
      let results;
      try {
        results = await this.#upload(batch, device, sent_at);
        [bytes, unanswered] = [Math.min(2 * bytes, mostBytes), 0];
      } catch (err) {
        const refused = err instanceof Refusal && [400, 413].includes(err.status);
        if (!(refused || err instanceof Unavailable || err instanceof Silence)) throw err;
        if (err instanceof Silence) await this.#renew();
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
  async #upload(batch, device, sent_at) {
    if (sizeOf(...batch) === Infinity) throw new Refusal(400, "JSON cannot hold this report.");
    const body = { boot: device.boot, steady: true, time_token: "unknown", ...batch[0]?.held, sent_at, observations: batch.map(rowOf) };
    const slowness = Math.min(1 + (batch[0]?.failures ?? 0), 8);
    return (await this.#call("/v1/observations", { body, slowness, sound: (answer) => answer.results?.length === batch.length }, device)).results;
  }
  async #settle(batch, results) {
    let settled = false;
    await this.#update(async (_, tables) => {
      for (const [i, { seq }] of batch.entries()) {
        const { id, warnings, error, retry } = results[i] ?? { retry: true };
        const stored = await result(tables.reports.get(seq));
        if (retry && stored?.state === "waiting") tables.reports.put({ ...stored, error, failures: (stored.failures ?? 0) + 1 });
        if (retry || !stored || stored.state === "saved") continue;
        tables.reports.put({ ...stored, state: id ? "saved" : "refused", id, warnings, error });
        settled = true;
      }
      for (const old of (await result(tables.reports.index("state").getAllKeys("saved"))).slice(0, -savedKept)) tables.reports.delete(old);
    });
    if (settled) this.#changed();
  }
  async #renew() {
    const time = await this.#call("/v1/time", { sound: (answer) => answer.token });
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
