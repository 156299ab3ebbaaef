import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { credentials } from "./api";
import { Shell } from "./shell";
import { forget, resume, signedOutElsewhere, SignIn, signOutEverywhere } from "./signin";
import { applyTheme } from "./theme";
import type { Member } from "./types";

type Session = { me?: Member; error?: unknown };

function App() {
  const [session, setSession] = useState<Session>();
  const signOut = (error?: string) => {
    forget();
    setSession({ error });
  };
  useEffect(() => {
    credentials.refused = () => signOut("You were signed out, because the network no longer accepts your token.");
    const start = () => void resume().then((me) => setSession({ me }), (error: unknown) => setSession({ error }));
    // A sign-in link pasted into an open console changes only the fragment.
    addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());
    const follow = () => signedOutElsewhere() && signOut("You signed out in another tab.");
    addEventListener("storage", follow);
    document.addEventListener("visibilitychange", follow);
    start();
  }, []);
  const leave = () => {
    signOut();
    signOutEverywhere();
  };
  if (!session) return null;
  return session.me ? <Shell me={session.me} signOut={leave} /> : <SignIn error={session.error} signedIn={(me) => setSession({ me })} />;
}

applyTheme();
render(<App />, document.getElementById("app")!);
