import { awaitEnclosed, enclosedType } from "./enclosed";
import { leaveStore, storeInUse } from "./stores";
import { Decimal, type Imports, type Value } from "./types";

export type Params = Record<string, string | number | boolean | undefined>;
type Options = { params?: Params; signal?: AbortSignal; body?: string | Blob; token?: string; patience?: number; madeAt?: string };

/** A call that failed. Its status is 0 if the store did not answer. A 404 has import points, and one of the past may be unsure. */
export class Failure extends Error {
  constructor(readonly status: number, message: string, readonly progress?: number, readonly unsure?: boolean, readonly imports?: Imports) {
    super(message);
  }
}

/** Reports whether a call may succeed if it is made again, and so may have taken effect. */
export const mayPass = (error: unknown) => error instanceof Failure && (error.status === 0 || error.status >= 429);

/** Spells a value as JSON, in which a number keeps its digits. */
export const json = (v: Value) => (v instanceof Decimal ? v.digits : JSON.stringify(v));

/** Spells an object that has other members as JSON, with a value if one is given. */
export const withValue = (others: object, value?: Value) => (value === undefined ? JSON.stringify(others) : `{"value":${json(value)},${JSON.stringify(others).slice(1)}`);

export const messageOf = (err: unknown) => (err instanceof Error ? err.message : String(err));

/** The token of this tab, and what to do when the store stops accepting it. */
export const credentials: { token: string; refused?: (why: string) => void } = { token: "" };

export const authorization = (token = credentials.token) => ({ Authorization: `Bearer ${token}` });

/** Returns a path with those of its parameters that are set. */
export function withParams(path: string, params: Params = {}) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(params)) {
    if (value !== undefined && value !== "") query.set(name, String(value));
  }
  return query.size ? `${path}?${query}` : path;
}

const exactFields = new Set(["value", "seq", "hazard_at"]);

function keepDigits(key: string, value: unknown, context?: { source: string }) {
  return typeof value === "number" && exactFields.has(key) ? new Decimal(context?.source ?? String(value)) : value;
}

/** Ends a long call once the page has moved on from its store, unless that store is only busy. */
function watchOver(store: string, token?: string) {
  const silent = new AbortController(), every = 4000;
  const probe = () => fetch(`${store}/v1/me`, { headers: authorization(token), cache: "no-store", signal: AbortSignal.timeout(every) }).catch(() => silent.abort());
  const timer = setInterval(() => void (store !== storeInUse() && probe()), every);
  return { silent: silent.signal, stop: () => clearInterval(timer) };
}

async function send(path: string, options: Options): Promise<{ content: Blob; headers: Headers }> {
  const { params, signal, body, token, patience = 15_000, madeAt } = options;
  // A paused store accepts a connection and says nothing, which must not pass for no news.
  const timeout = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const wait = () => {
    clearTimeout(timer);
    timer = setTimeout(() => timeout.abort(), patience);
  };
  wait();
  const store = storeInUse();
  const { silent, stop } = watchOver(store, token);
  let response: Response, content: Blob;
  try {
    const outer = await fetch(store + withParams(path, params), {
      method: body === undefined ? "GET" : "POST",
      headers: { ...authorization(token), Accept: `*/*, ${enclosedType}`, ...(madeAt && { "Entente-Made-At": madeAt }) },
      cache: "no-store",
      body,
      signal: AbortSignal.any([timeout.signal, silent, ...(signal ? [signal] : [])]),
    });
    response = await awaitEnclosed(outer, wait);
    content = await response.blob();
  } catch {
    if (!signal?.aborted) leaveStore(store);
    if (silent.aborted && body === undefined) return send(path, options);
    throw new Failure(0, "The store did not answer.");
  } finally {
    stop();
    clearTimeout(timer);
  }
  if (response.ok) return { content, headers: response.headers };
  const text = await content.text();
  const own = content.type.includes("problem+json");
  if (!own && path.startsWith("/v1/")) throw new Failure(0, `The store did not answer; something on the way to it said ${response.status}.`);
  const { detail, progress, known, imports } = own ? (JSON.parse(text) as { detail: string; progress?: number; known?: { unsure?: boolean }; imports?: Imports }) : { detail: text.trim() };
  if (response.status === 401 && token === undefined) credentials.refused?.(detail);
  throw new Failure(response.status, detail, progress, known?.unsure, imports);
}

/** Calls the store that served the page: a GET, or with a body a POST. */
export async function call<T>(path: string, options: Options = {}): Promise<T> {
  const text = await (await send(path, options)).content.text();
  return JSON.parse(text || "null", keepDigits) as T;
}

/** Is call for a request that replaces some state. It is dated, so that it undoes no later change, wherever it is held up. */
export async function change<T>(path: string, options: Options) {
  return call<T>(path, { ...options, madeAt: (await call<{ latest: string }>("/v1/time")).latest });
}

export const fetchFile = (path: string, params: Params, signal?: AbortSignal) => send(path, { params, signal, patience: 600_000 });

/** Saves an answer as a file, and returns what the store says that it leaves out. A plain link could not carry the token. */
export async function download(name: string, path: string, params: Params) {
  const { content, headers } = await fetchFile(path, params);
  saveAs(name, content);
  return headers.get("Entente-Warning") ?? undefined;
}

export function saveAs(name: string, content: Blob) {
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(content), download: name });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
