import { useState } from "preact/hooks";
import { Refusal } from "../outbox/network";
import { leaveForProvider, returnFromProvider, useProvider } from "../provider";
import { explain, home, messageOf, outbox, type Device } from "./device";
import { forget } from "./kept";

const stores = async () => [...new Set([home, ...(await outbox.stores())])];

let signInFailed = "";

/** Takes the token of a phone that has just come back from the provider. What waits under the same name is then sent. */
export async function finishSignIn() {
  try {
    const returned = await returnFromProvider(home, "report");
    if (!returned) return;
    const [before, now] = [await outbox.member(), await outbox.useToken(await stores(), returned.token)];
    if (before?.name !== now.name || before.role !== now.role) await forget();
    void navigator.storage.persist();
    history.replaceState(null, "", ".");
  } catch (err) {
    signInFailed = err instanceof Refusal || err?.constructor === Error ? messageOf(err) : explain(err);
    history.replaceState(null, "", "#code=");
  }
}

/** Takes a one-time code. One from a QR code still needs a tap, so that a preview of its link does not use it up. */
export function Enrol({ scanned, member, reports }: Device & { scanned: string }) {
  const [code, setCode] = useState(scanned);
  const [busy, setBusy] = useState(false);
  const [error, setError] = useState(signInFailed);
  const provider = useProvider(home);
  const waiting = reports.filter((report) => report.state === "waiting").length;
  const enrol = async (event: SubmitEvent) => {
    event.preventDefault();
    setBusy(true);
    try {
      await outbox.enrol(await stores(), code.trim());
      await forget(); // the new name may not be shown the same things
      void navigator.storage.persist();
      history.replaceState(null, "", ".");
      location.reload();
    } catch (err) {
      setBusy(false);
      const why = messageOf(err);
      setError(why.startsWith("code:") ? why.replace(/^code: its/, "This code's").replace(/^code:/, "This code") : explain(err));
    }
  };
  return (
    <form onSubmit={(event) => void enrol(event)}>
      <h1>Enrol this phone</h1>
      <p>Do this once, where there is coverage. After that you can report anywhere.</p>
      {member && <p class="warning">This phone is enrolled as {member.name}.{waiting > 0 && ` Under any other name, what is waiting (${waiting}) will not be sent.`}</p>}
      {provider && !scanned && <button type="button" class="primary" onClick={() => void leaveForProvider(home).catch((err) => setError(explain(err)))}>Sign in with {provider}</button>}
      <label>
        {provider && !scanned ? "Or use a code" : "Your code"}
        <input name="code" class="code" value={code} onInput={(e) => setCode(e.currentTarget.value)} required
          placeholder="XXXX-XXXX-XXXX-XXXX" autocapitalize="characters" autocomplete="off" spellcheck={false} />
      </label>
      {error && <p class="warning" role="alert">{error}</p>}
      <button class={provider && !scanned ? "" : "primary"} disabled={busy}>{busy ? "Enrolling…" : "Enrol"}</button>
      {!matchMedia("(display-mode: standalone)").matches && (
        <p class="quiet">Add this page to your home screen. On an iPhone, do that first and type the code there: a code works only once.</p>
      )}
    </form>
  );
}
