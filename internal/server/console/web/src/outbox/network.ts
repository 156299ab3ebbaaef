/** A store has refused a call, so making it again is no use. */
export class Refusal extends Error {
  constructor(readonly status: number, message: string) {
    super(message);
  }
}

/** How long a store has to itself before the next is asked too, and how long a call may take in all. */
const headStart = 3000, patience = 60_000;

async function ask<T>(url: string, init: RequestInit) {
  const response = await fetch(url, init);
  const type = response.headers.get("Content-Type") ?? "";
  if (response.ok && type.startsWith("application/json")) return (await response.json()) as T;
  if (!type.includes("problem+json")) throw new Error("No store answered.");
  const { detail } = (await response.json()) as { detail: string };
  throw response.status < 500 && ![408, 429].includes(response.status) ? new Refusal(response.status, detail) : new Error(detail);
}

let favourite = "";

/** Returns the first answer of any store. Every call that is made this way may be repeated without harm. */
export function callAny<T>(urls: string[], path: string, token?: string, body?: object) {
  const over = new AbortController();
  const init: RequestInit = {
    method: body ? "POST" : "GET", body: body && JSON.stringify(body), cache: "no-store", signal: over.signal,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
  };
  const untried = [...urls].sort((a, b) => Number(b === favourite) - Number(a === favourite));
  const timers: ReturnType<typeof setTimeout>[] = [];
  let unfailed = untried.length, failure = new Error("No connection.");
  return new Promise<T>((resolve, reject) => {
    const next = () => {
      const url = untried.shift();
      if (url === undefined || over.signal.aborted) return;
      timers.push(setTimeout(next, headStart));
      ask<T>(url + path, init).then(
        (answer) => {
          favourite = url;
          resolve(answer);
        },
        (err: Error) => {
          if (!(err instanceof TypeError)) failure = err; // a store's own words say more
          if (err instanceof Refusal || --unfailed === 0) reject(failure);
          else next();
        },
      );
    };
    timers.push(setTimeout(() => reject(failure), patience));
    next();
  }).finally(() => {
    over.abort();
    timers.forEach(clearTimeout);
  });
}
