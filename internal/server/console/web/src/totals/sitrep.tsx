import { useEffect, useRef, useState } from "preact/hooks";
import { fetchFile } from "../api";
import { AreaChoice, Choice } from "../filters";
import { zoneName } from "../format";
import { Problem } from "../marks";
import { kindsIn } from "../meaning";
import type { Route } from "../route";
import { useSituation } from "../situation";

/**
 * The situation report, as the store writes it for `entente sitrep`. It is a document of its own, in a frame that runs no script.
 * It is read once, so that what is printed is what was checked.
 */
export function Sitrep({ params: { in: area, kind } }: { params: Route["params"] }) {
  const { terms } = useSituation();
  const frame = useRef<HTMLIFrameElement>(null);
  const [{ url, error }, setReport] = useState<{ url?: string; error?: unknown }>({});
  const [tries, setTries] = useState(0);
  useEffect(() => {
    const attempt = new AbortController();
    setReport({});
    fetchFile("/v1/sitrep", { area, kind, zone: zoneName, stale: true }, attempt.signal)
      .then(({ content }) => setReport({ url: URL.createObjectURL(content) }), (error: unknown) => attempt.signal.aborted || setReport({ error }));
    return () => attempt.abort();
  }, [area, kind, tries]);
  useEffect(() => () => void (url && URL.revokeObjectURL(url)), [url]);
  const print = () => frame.current?.contentWindow?.print();
  useEffect(() => {
    // The browser's own shortcut would print only as much of the frame as shows.
    const press = (e: KeyboardEvent) => void ((e.ctrlKey || e.metaKey) && e.key === "p" && (e.preventDefault(), print()));
    addEventListener("keydown", press);
    const framed = frame.current;
    framed?.addEventListener("load", () => framed.contentWindow?.addEventListener("keydown", press));
    return () => removeEventListener("keydown", press);
  }, [url]);
  return (
    <div class="sitrep">
      <div class="filters" role="group" aria-label="What the report covers">
        <AreaChoice value={area} />
        <Choice name="kind" value={kind} options={kindsIn(terms)} />
        <span class="questions actions">
          <button onClick={() => setTries(tries + 1)}>Bring up to date</button>
          {url && <a class="button" href={url} download="sitrep.html">Save</a>}
          <button class="primary" disabled={!url} onClick={print}>Print</button>
        </span>
      </div>
      <Problem error={error} />
      {url ? <iframe key={url} ref={frame} title="Situation report" sandbox="allow-same-origin allow-modals" src={url} /> : !error && <p class="empty" role="status">Counting…</p>}
    </div>
  );
}
