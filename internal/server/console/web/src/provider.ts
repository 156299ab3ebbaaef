// Signing in through the agency's provider, for the console and the crews' page. The tab leaves for the provider, and comes back with a code.
import { useEffect, useState } from "preact/hooks";
import { callAny } from "./outbox/network";

const key = "entente.sign-in";

type Pending = { state: string; verifier: string; hash: string; stay?: boolean };

const redirect_uri = new URL(".", location.href).href;

/** Returns the provider's host, once a store has said that there is one. */
export function useProvider(store: string) {
  const [provider, setProvider] = useState<string>();
  useEffect(() => void callAny<{ provider?: string }>([store], "/v1/sign-on", {}).then((on) => setProvider(on.provider), () => {}), [store]);
  return provider;
}

/** Sends this tab to the provider. */
export async function leaveForProvider(store: string, stay?: boolean) {
  const { url, state, verifier } = await callAny<Pending & { url: string }>([store], "/v1/sign-on/start", { body: { redirect_uri }, sound: (answer) => answer.url });
  sessionStorage.setItem(key, JSON.stringify({ state, verifier, hash: location.hash, stay } satisfies Pending));
  location.assign(url);
}

/** If the tab has just come back from the provider, this returns its token, and puts it on the page that it left. */
export async function returnFromProvider(store: string, use: "read" | "report") {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return undefined;
  const pending = JSON.parse(sessionStorage.getItem(key) ?? "null") as Pending | null;
  sessionStorage.removeItem(key);
  history.replaceState(null, "", redirect_uri + (pending?.hash ?? ""));
  if (answer.get("state") !== pending?.state) throw new Error("That sign-in did not begin in this tab. Sign in again.");
  const code = answer.get("code");
  if (!code) throw new Error(`The provider did not sign you in: ${answer.get("error_description") ?? answer.get("error")}`);
  const body = { redirect_uri, code, verifier: pending.verifier, use };
  const { token } = await callAny<{ token: string }>([store], "/v1/sign-on/finish", { body, sound: (given) => given.token });
  return { token, stay: pending.stay };
}
