import { useState } from "preact/hooks";
import { call, credentials, Failure, mayPass } from "./api";
import { useAction, useLive } from "./live";
import { Problem } from "./marks";
import { leaveForProvider, returnFromProvider, useProvider } from "./provider";
import { storeInUse } from "./stores";
import type { Member } from "./types";

const key = "entente.token";
/** Changes at each sign-out. A tab that has an older value was signed in before it, even if it slept through it. */
const epochKey = "entente.epoch";
const epoch = () => localStorage.getItem(epochKey) ?? "";

/** Reports whether any tab has signed out since this one signed in. */
export const signedOutElsewhere = () => (sessionStorage.getItem(epochKey) ?? epoch()) !== epoch();

export const signOutEverywhere = () => localStorage.setItem(epochKey, String(Math.random()));

export const shiftEnded = "Your sign-in has expired. Sign in again.";

async function signIn(token: string, keep: Storage, signal?: AbortSignal) {
  const refused = new Error("This network does not accept that token. It may be mistyped, revoked, or another network's.");
  if (!/^[!-~]+$/.test(token)) throw refused;
  const me = await call<Member>("/v1/me", { token, signal }).catch((err: unknown) => {
    throw err instanceof Failure && err.status === 401 ? (err.message.includes("expired") ? new Error(shiftEnded) : refused) : err;
  });
  signal?.throwIfAborted();
  if (me.role === "source") throw new Error("That is a device's token, which can report but not read. Ask an operator for an officer's or a reader's.");
  if (me.role === "crew") throw new Error("That is a crew's token, which can report but not read. Ask an operator for an officer's or a reader's.");
  keep.setItem(key, (credentials.token = token));
  sessionStorage.setItem(epochKey, epoch());
  return me;
}

/** Signs in with the token of a sign-in link, or with the one that was kept. It tries until a store accepts or refuses it, and says why it waits. */
export async function resume(signal: AbortSignal, waiting: (error: unknown) => void) {
  const linked = /^#token=(.+)/.exec(location.hash)?.[1];
  if (linked) history.replaceState(null, "", "#/");
  const returned = await returnFromProvider(storeInUse(), "read").catch((error: unknown) => {
    if (!sessionStorage.getItem(key) || signedOutElsewhere()) throw error;
    return undefined; // the shift that it was to renew goes on, and the banner still says when that ends
  });
  if (signedOutElsewhere()) sessionStorage.clear();
  if (returned?.stay) localStorage.setItem(key, returned.token);
  const token = linked ?? returned?.token ?? sessionStorage.getItem(key) ?? localStorage.getItem(key);
  if (!token) return undefined;
  for (;;) {
    try {
      return await signIn(token, sessionStorage, signal);
    } catch (error) {
      if (signal.aborted || !mayPass(error)) throw error;
      waiting(error);
      await new Promise((rested) => setTimeout(rested, 1000));
    }
  }
}

/** Has the network end the tokens that this tab holds, if a sign-in gave them. It tries until a store has answered, and says whether it is still trying. */
export async function endTokens(trying: (still: boolean) => void) {
  const held = new Set([credentials.token, sessionStorage.getItem(key), signedOutElsewhere() ? null : localStorage.getItem(key)]);
  let failed = false;
  for (const token of held) {
    while (token && (await call("/v1/sign-on/end", { token, body: "{}" }).then(() => false, mayPass))) {
      if (!failed) trying((failed = true));
      await new Promise((rested) => setTimeout(rested, 1000));
    }
  }
  if (failed) trying(false);
}

export function forget() {
  // A tab that wakes late must not undo a sign-in that was kept since.
  if (!signedOutElsewhere()) localStorage.removeItem(key);
  credentials.token = "";
  sessionStorage.clear();
}

/** Stands in for the console while no store has said whether it accepts the tab's token. */
export function Resuming({ error, signOut }: { error: unknown; signOut: () => void }) {
  return (
    <main class="signin">
      <form class="card">
        <h1><img src="console/icon.svg" alt="" /> Entente</h1>
        <Problem error={error} />
        <p>This page still has your token, and keeps trying.</p>
        <button type="button" onClick={signOut}>Sign out</button>
      </form>
    </main>
  );
}

/** Warns of the end of a shift in time to finish what is being typed. */
export function ShiftEnds({ me }: { me: Member }) {
  const left = useLive<Member>(me.ends_in_seconds === undefined ? undefined : "/v1/me", {}, 30_000).data?.ends_in_seconds;
  return left !== undefined && left < 30 * 60 ? <Renew minutes={Math.ceil(left / 60)} /> : null;
}

function Renew({ minutes }: { minutes: number }) {
  const provider = useProvider(storeInUse()), action = useAction();
  return (
    <div class="partner standby" role="status">
      <b>Your sign-in ends in {minutes} min</b>
      {provider ? <button disabled={action.busy} onClick={() => action.run(() => leaveForProvider(storeInUse(), !!localStorage.getItem(key)))}>Sign in again</button> : <span>Ask an operator for another token.</span>}
      <Problem error={action.error} />
    </div>
  );
}

export function SignIn({ error, signedIn }: { error: unknown; signedIn: (me: Member) => void }) {
  const [token, setToken] = useState("");
  const [stay, setStay] = useState(false);
  const action = useAction();
  const provider = useProvider(storeInUse());
  const submit = (e: Event) => {
    e.preventDefault();
    action.run(() => signIn(token.trim(), stay ? localStorage : sessionStorage).then(signedIn));
  };
  return (
    <main class="signin">
      <form class="card" onSubmit={submit}>
        <h1><img src="console/icon.svg" alt="" /> Entente</h1>
        {provider && <button type="button" class="primary" disabled={action.busy} onClick={() => action.run(() => leaveForProvider(storeInUse(), stay))}>Sign in with {provider}</button>}
        <input hidden autocomplete="username" value="entente" readOnly />
        <label class="field">{provider ? "Or use a token" : "Your token"}
          <input type="password" name="token" autocomplete="current-password" required autofocus value={token} onInput={(e) => setToken(e.currentTarget.value)} />
        </label>
        <label class="check"><input type="checkbox" checked={stay} onChange={(e) => setStay(e.currentTarget.checked)} /> Stay signed in on this computer</label>
        <Problem error={action.error ?? error} />
        <button class={provider ? "" : "primary"} disabled={action.busy}>Sign in</button>
        <dl class="roles">
          <dt>Reader</dt><dd>Sees the picture and asks why.</dd>
          <dt>Officer</dt><dd>Also rules, where the treaty allows.</dd>
          <dt>Operator</dt><dd>Also previews treaties, and rules in its own name.</dd>
        </dl>
        <p class="quiet small">Your network's operator issues tokens. In a trial, <code>entente up</code> prints a link that signs you in.</p>
      </form>
    </main>
  );
}
