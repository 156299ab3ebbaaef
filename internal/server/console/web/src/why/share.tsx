import { useState } from "preact/hooks";
import { download } from "../api";
import { closeDialog, Dialog } from "../dialog";
import { useAction } from "../live";
import { Problem } from "../marks";
import { useRestricted } from "../sharing";
import { useSituation } from "../situation";
import { home, storeInUse } from "../stores";
import type { Thing } from "../types";

type File = { label: string; hint: string; path: string; suffix: string };

const files: File[] = [
  { label: "Evidence", hint: "Save a bundle that 'entente verify' checks with no server", path: "/v1/evidence", suffix: ".evidence.json" },
  { label: "Lineage", hint: "Save the lineage as W3C PROV-JSON", path: "/v1/prov", suffix: ".prov.json" },
  { label: "All reports", hint: "Save every report on this thing, one JSON object a line", path: "/v1/observations", suffix: ".ndjson" },
];

/** Saves files about a thing. None holds a home-only report unless that is chosen. */
export function Share({ thing, known }: { thing: string; known?: Thing }) {
  const { me } = useSituation();
  const [copied, setCopied] = useState(false);
  const [asking, setAsking] = useState<File>();
  const [warning, setWarning] = useState<string>();
  const action = useAction();
  const copy = () => action.run(async () => {
    await navigator.clipboard.writeText(storeInUse() === home ? location.href : `${storeInUse()}/${location.hash}`);
    setCopied(true);
    setTimeout(() => setCopied(false), 2000);
  });
  const save = ({ path, suffix }: File, homeOnly: boolean) => {
    closeDialog();
    const choice = path === "/v1/observations" ? { shareable: !homeOnly } : { home_only: homeOnly };
    setWarning(undefined);
    action.run(() => download(thing.slice(0, 100) + (homeOnly ? ".home-only" : "") + suffix, path, { thing, ...choice }).then(setWarning));
  };
  const restricted = useRestricted(thing);
  const allShareable = restricted === false && known && !known.next && !known.facts.some((f) => f.home_only);
  return (
    <div class="actions">
      <Problem error={action.error} />
      {warning && <p class="notice" role="status">Saved, with a warning: {warning}</p>}
      <button onClick={copy} aria-live="polite">{copied ? "Copied" : "Copy link"}</button>
      {files.map((file) => (
        <button key={file.path} title={file.hint} disabled={action.busy} onClick={() => (allShareable ? save(file, false) : setAsking(file))}>{file.label}</button>
      ))}
      {asking && (
        // A dialog tells of its closing late, by when the next may have been asked for.
        <Dialog key={asking.path} title={`${asking.label}: ${restricted ? "this kind of thing is restricted" : "with home-only reports, or without?"}`} closed={() => setAsking((now) => (now === asking ? undefined : now))}>
          {restricted
            ? <p>A sharing rule covers all its reports, so they are treated as home-only.</p>
            : <p><b>Without them</b>, the file may go to a partner. Its verdicts may differ from those on this page, and the file does not say so.</p>}
          <p><b>With them</b>, it bears out this page, and must stay in {me.network}.</p>
          <footer>
            <button onClick={closeDialog}>Cancel</button>
            <button onClick={() => save(asking, true)}>With them</button>
            {!restricted && <button class="primary" onClick={() => save(asking, false)}>Without them</button>}
          </footer>
        </Dialog>
      )}
    </div>
  );
}
