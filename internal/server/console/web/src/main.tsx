import { render } from "preact";
import { useEffect, useState, type Dispatch, type StateUpdater } from "preact/hooks";
import { credentials } from "./api";
import { Shell } from "./shell";
import { endTokens, forget, resume, Resuming, shiftEnded, signedOutElsewhere, SignIn, signOutEverywhere } from "./signin";
import { applyTheme } from "./theme";
import type { Member } from "./types";

type Session = { me?: Member; error?: unknown; waiting?: boolean };

const untold = "This browser has forgotten your token, but no store has heard that you signed out. Leave this page open, and it keeps trying.";

const resuming = new AbortController();

function signOut(show: Dispatch<StateUpdater<Session | undefined>>, error?: string) {
  resuming.abort();
  forget();
  show({ error });
}

/** Is signOut for a token that may still work. */
function end(show: Dispatch<StateUpdater<Session | undefined>>, why?: string) {
  void endTokens((still) => show((now) => (now?.me ? now : { error: still ? untold : why })));
  signOut(show, why);
}

function App() {
  const [session, setSession] = useState<Session>();
  useEffect(() => {
    credentials.refused = (why) => signOut(setSession, why.includes("expired") ? shiftEnded : "You were signed out, because the network no longer accepts your token.");
    // A sign-in link pasted into an open console changes only the fragment.
    addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());
    const follow = () => signedOutElsewhere() && end(setSession, "You signed out in another tab.");
    addEventListener("storage", follow);
    document.addEventListener("visibilitychange", follow);
    const { signal } = resuming;
    resume(signal, (error) => setSession({ error, waiting: true })).then((me) => setSession({ me }), (error: unknown) => signal.aborted || setSession({ error }));
  }, []);
  const leave = () => {
    end(setSession);
    signOutEverywhere();
  };
  if (!session) return null;
  if (session.waiting) return <Resuming error={session.error} signOut={leave} />;
  return session.me ? <Shell me={session.me} signOut={leave} /> : <SignIn error={session.error} signedIn={(me) => setSession({ me })} />;
}

applyTheme();
render(<App />, document.getElementById("app")!);
