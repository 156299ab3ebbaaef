import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { credentials } from "./api";
import { Shell } from "./shell";
import { forget, resume, Resuming, shiftEnded, signedOutElsewhere, SignIn, signOutEverywhere } from "./signin";
import { applyTheme } from "./theme";
import type { Member } from "./types";

type Session = { me?: Member; error?: unknown; waiting?: boolean };

const resuming = new AbortController();

function App() {
  const [session, setSession] = useState<Session>();
  const signOut = (error?: string) => {
    resuming.abort();
    forget();
    setSession({ error });
  };
  useEffect(() => {
    credentials.refused = (why) => signOut(why.includes("expired") ? shiftEnded : "You were signed out, because the network no longer accepts your token.");
    // A sign-in link pasted into an open console changes only the fragment.
    addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());
    const follow = () => signedOutElsewhere() && signOut("You signed out in another tab.");
    addEventListener("storage", follow);
    document.addEventListener("visibilitychange", follow);
    const { signal } = resuming;
    resume(signal, (error) => setSession({ error, waiting: true })).then((me) => setSession({ me }), (error: unknown) => signal.aborted || setSession({ error }));
  }, []);
  const leave = () => {
    signOut();
    signOutEverywhere();
  };
  if (!session) return null;
  if (session.waiting) return <Resuming error={session.error} signOut={leave} />;
  return session.me ? <Shell me={session.me} signOut={leave} /> : <SignIn error={session.error} signedIn={(me) => setSession({ me })} />;
}

applyTheme();
render(<App />, document.getElementById("app")!);
