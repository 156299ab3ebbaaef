import { useEffect, useState } from "preact/hooks";
import { withParams, type Params } from "./api";
import type { Key } from "./types";

/** A place in the console. All of it is in the address, so any page can be shared. */
export type Route = { page: string; params: Record<string, string> };

export const href = (page: string, params?: Params) => withParams(`#/${page}`, params);

export const whyHref = ({ thing, attribute }: Key, treaty?: string) => href("why", { thing, attribute, treaty });

export function current(): Route {
  const [page = "", ...query] = location.hash.replace(/^#\/?/, "").split("?");
  return { page, params: Object.fromEntries(new URLSearchParams(query.join("?"))) };
}

export function useRoute() {
  const [route, setRoute] = useState(current);
  useEffect(() => {
    const follow = () => setRoute(current());
    addEventListener("hashchange", follow);
    follow();
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}

/** Changes some parameters of this page, and adds nothing to the Back button's list. */
export function adjust(changes: Params) {
  const { page, params } = current();
  history.replaceState(null, "", href(page, { ...params, ...changes }));
  dispatchEvent(new Event("hashchange"));
}
