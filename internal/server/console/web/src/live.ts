import { useEffect, useState } from "preact/hooks";
import { call, Failure, withParams, type Params } from "./api";

/** The latest answer to a read. After a failure, data is still the last that came. */
export type Live<T> = { data?: T; error?: Failure; at?: number };

const wakeups = new EventTarget();

/** Makes every read on the page ask again now. */
export const refresh = () => wakeups.dispatchEvent(new Event("wake"));

document.addEventListener("visibilitychange", refresh);

/**
 * Runs step until the returned function is called. It rests for at least `rest` ms,
 * and longer after a slow step, so that many consoles cannot swamp a large network.
 * A hidden tab asks nothing.
 */
export function repeat(rest: number, step: (signal: AbortSignal) => Promise<boolean>) {
  let attempt = new AbortController();
  let timer: number | undefined;
  const stop = () => {
    attempt.abort();
    clearTimeout(timer);
  };
  const run = async () => {
    stop();
    const { signal } = (attempt = new AbortController());
    const began = performance.now();
    const ok = await step(signal);
    const wait = ok ? Math.max(rest, Math.min(10 * (performance.now() - began), 4 * rest)) : 2000;
    if (!signal.aborted && wait < Infinity) timer = setTimeout(wake, wait);
  };
  const wake = () => void (document.hidden || run());
  wakeups.addEventListener("wake", wake);
  void run();
  return () => {
    stop();
    wakeups.removeEventListener("wake", wake);
  };
}

/**
 * Keeps a read up to date; with no path it reads nothing. An answer to earlier
 * parameters is shown meanwhile only if it is about the same subject.
 */
export function useLive<T>(path: string | undefined, params: Params = {}, rest = 3000, subject?: string, patience?: number): Live<T> {
  const url = path && withParams(path, params);
  const about = subject ?? url;
  const [state, setState] = useState<Live<T> & { about?: string }>({});
  useEffect(() => {
    if (!url) return;
    return repeat(rest, async (signal) => {
      try {
        const data = await call<T>(url, { signal, patience });
        if (!signal.aborted) setState({ about, data, at: Date.now() });
        return rest < Infinity || !(data as { stale?: boolean } | null)?.stale; // only a confirmed answer is kept for good
      } catch (err) {
        const error = err instanceof Failure ? err : new Failure(0, "The store's answer could not be read.");
        if (!signal.aborted) setState((last) => ({ ...(last.about === about ? last : {}), about, error }));
        return error.status >= 400 && error.status < 429;
      }
    });
  }, [url, about, rest, patience]);
  return state.about === about ? state : {};
}

/** The state of something that a button does. */
export function useAction() {
  const [state, setState] = useState<{ busy?: boolean; error?: unknown }>({});
  const run = (action: () => Promise<unknown>) => {
    setState({ busy: true });
    action().then(() => setState({}), (error: unknown) => setState({ error }));
  };
  return { ...state, run };
}
