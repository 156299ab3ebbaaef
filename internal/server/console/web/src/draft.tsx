import { useEffect, useRef, useState } from "preact/hooks";
import { call, saveAs } from "./api";
import { count } from "./format";
import { useAction } from "./live";
import { Name, Problem, Shown } from "./marks";
import { whyHref } from "./route";
import type { Preview } from "./types";

/** The last preview, so that it outlasts a look at one of its facts. */
let kept: { text: string; against?: string; preview: Preview } | undefined;

type Props = { text: string; caption: string; inForce?: string; edit: (text: string) => void; mayPreview: boolean };

/** A treaty's text, and for an operator the facts that it would change. */
export function Draft({ text, caption, inForce, edit, mayPreview }: Props) {
  const [last, setResult] = useState(kept);
  useEffect(() => void (kept = last), [last]);
  const result = last?.against === inForce ? last : undefined;
  const action = useAction();
  const preview = (treaty: string, earlier?: Preview) => action.run(async () => {
    if (!earlier) setResult(undefined);
    const page = await call<Preview>("/v1/preview", { params: { cursor: earlier?.next, limit: 200 }, body: JSON.stringify({ treaty }), patience: 300_000 });
    setResult({ text: treaty, against: inForce, preview: { ...page, facts: [...(earlier?.facts ?? []), ...page.facts] } });
  });
  const choose = (input: HTMLInputElement) => {
    const file = input.files?.[0];
    // A browser reports no change when the same file is chosen again, however it has been edited.
    input.value = "";
    if (file) action.run(async () => edit(new TextDecoder("utf-8", { fatal: true }).decode(await file.arrayBuffer())));
  };
  return (
    <section>
      <h2>{mayPreview ? "Preview a draft" : "The text"}</h2>
      <p class="quiet">
        {mayPreview ? <>Edit the text, or open a file, to see which facts it would change. Nothing takes effect until every member has signed it with <code>entente treaty sign</code>.</>
          : "An operator can preview which facts a draft would change."}
      </p>
      <p class="caption">{caption}</p>
      <textarea class="code" aria-label="Treaty text" rows={16} spellcheck={false} readOnly={!mayPreview} value={text} onInput={(e) => edit(e.currentTarget.value)} />
      <div class="actions">
        {mayPreview && <button class="primary" disabled={action.busy} onClick={() => preview(text)}>{action.busy ? "Judging every fact…" : "Preview"}</button>}
        {mayPreview && <label class="button">Open a file<input class="unseen" type="file" onChange={(e) => choose(e.currentTarget)} /></label>}
        <button onClick={() => saveAs("treaty.toml", new Blob([text]))}>Save as a file</button>
      </div>
      <Problem error={action.error} />
      {result && result.text !== text && <p class="notice">The text has changed since this preview.</p>}
      {result && <Differences preview={result.preview} more={action.busy ? undefined : () => preview(result.text, result.preview)} />}
    </section>
  );
}

function Differences({ preview: p, more }: { preview: Preview; more?: () => void }) {
  const ref = useRef<HTMLDivElement>(null);
  useEffect(() => ref.current?.scrollIntoView({ block: "nearest" }), []);
  return (
    <div class="card wide differences">
      <div ref={ref} role="status">
        <p class="sentence">{count(p.changed)} of {count(p.examined)} facts would change.</p>
        {p.changed > 0 && <p class="quiet">{count(p.value_changed)} in value, {count(p.newly_contested)} newly contested, {count(p.newly_settled)} newly settled, {count(p.hazard_changed)} in whether they are a hazard.</p>}
      </div>
      {p.facts.length > 0 && (
        <table>
          <thead><tr><th>Thing</th><th>Attribute</th><th>Now</th><th>Under the draft</th></tr></thead>
          <tbody>
            {p.facts.map((d) => (
              <tr key={whyHref(d)}>
                <td><a data-row href={whyHref(d)}><Name of={d.thing} /></a></td>
                <td class="quiet"><Name of={d.attribute} /></td>
                <td><Shown outcome={d.now} /></td>
                <td><Shown outcome={d.draft} /></td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {p.next && <div class="pager"><span>The first {count(p.facts.length)}, by name</span><button disabled={!more} onClick={more}>Show more</button></div>}
    </div>
  );
}
