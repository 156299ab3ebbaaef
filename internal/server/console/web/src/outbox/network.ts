/** A store has refused a call, so making it again is no use. */
export class Refusal extends Error {
  constructor(readonly status: number, message: string) {
    super(message);
  }
}

/** A store has said that it cannot do this now. It may well do something else. */
export class Unavailable extends Error {}

/** No store's answer came: the link is down or too slow, or something on the way answered in its place. */
export class Silence extends Error {}

/** How long a store has to itself before the next is asked too, and how long a call may take in all, besides the time for its upload. */
const headStart = 3000, patience = 60_000;

/** Allows for a link of 8 kbit/s. A browser does not say how far an upload has come. */
const msPerByte = 1;

export type Call<T> = {
  token?: string;
  body?: object;
  /** Tells a store's answer from that of an address which says yes to everything. */
  sound?: (answer: T) => unknown;
  /** How many times as long as usual the upload may take. */
  slowness?: number;
};

async function ask<T>(url: string, init: RequestInit, sound: Call<T>["sound"]) {
  const response = await fetch(url, init).catch(() => undefined);
  if (!response) throw new Silence("No connection.");
  const type = response.headers.get("Content-Type") ?? "", { status } = response;
  const answer = (await response.json().catch(() => undefined)) as (T & { detail?: string }) | undefined;
  if (response.ok && type.startsWith("application/json") && answer && (!sound || sound(answer))) return answer;
  if (!type.includes("problem+json") || !answer?.detail) throw new Silence(`No store answered; something on the way said ${status}.`);
  throw status >= 500 ? new Unavailable(answer.detail) : status === 408 ? new Silence(answer.detail) : status === 429 ? new Error(answer.detail) : new Refusal(status, answer.detail);
}

let favourite = "";

/** Returns the first answer of any store. Every call that is made this way may be repeated without harm. */
export function callAny<T>(urls: string[], path: string, { token, body, sound, slowness = 1 }: Call<T>) {
  const over = new AbortController();
  const text = body && JSON.stringify(body), upload = new Blob([text ?? ""]).size * msPerByte;
  const init: RequestInit = {
    method: body ? "POST" : "GET", body: text, cache: "no-store", signal: over.signal,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  };
  const untried = [...urls].sort((a, b) => Number(b === favourite) - Number(a === favourite));
  const timers: ReturnType<typeof setTimeout>[] = [];
  let unfailed = untried.length, failure: Error = new Silence("No connection.");
  return new Promise<T>((resolve, reject) => {
    const next = () => {
      const url = untried.shift();
      if (url === undefined || over.signal.aborted) return;
      timers.push(setTimeout(next, headStart + upload));
      ask<T>(url + path, init, sound).then(
        (answer) => {
          favourite = url;
          resolve(answer);
        },
        (err: Error) => {
          if (failure instanceof Silence || !(err instanceof Silence)) failure = err; // a store's own words say more
          if (err instanceof Refusal || --unfailed === 0) reject(failure);
          else next();
        },
      );
    };
    timers.push(setTimeout(() => reject(failure), patience + upload * slowness));
    next();
  }).finally(() => {
    over.abort();
    timers.forEach(clearTimeout);
  });
}
