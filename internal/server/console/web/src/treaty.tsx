import { useEffect, useState } from "preact/hooks";
import { call } from "./api";
import { closeDialog, Dialog } from "./dialog";
import { Draft } from "./draft";
import { listed, plain } from "./format";
import { useAction, useLive } from "./live";
import { Caveat, Problem } from "./marks";
import { describeMandate } from "./meaning";
import { WhoGetsWhat } from "./sharing";
import { useSituation } from "./situation";
import type { Admission, Standing, Terms, Treaties } from "./types";

const draftKey = "entente.edits";

/** A text in the editor, with the version that it came from and that version's own text. */
type Opened = { version: number; original: string; text: string };

const opening = ({ version, text }: Terms): Opened => ({ version, original: text, text });

/** The treaty in force, its other versions, and what a draft would change. */
export function Treaty() {
  const { me, terms } = useSituation();
  const all = useLive<Treaties & { stale?: never }>("/v1/treaties", {}, 5000);
  const [opened, setOpened] = useState(() => (JSON.parse(sessionStorage.getItem(draftKey) ?? "null") as Opened | null) ?? undefined);
  const edited = opened !== undefined && opened.text !== opened.original;
  useEffect(() => (edited ? sessionStorage.setItem(draftKey, JSON.stringify(opened)) : sessionStorage.removeItem(draftKey)), [edited, opened]);
  // The editor follows the treaty in force, unless it has edits.
  useEffect(() => setOpened((last) => (last?.text === last?.original ? undefined : last)), [terms?.digest]);
  const shown = opened ?? (terms && opening(terms));
  const [asking, setAsking] = useState<Standing>();
  const action = useAction();
  const load = (t: Standing) => action.run(async () => {
    closeDialog();
    setOpened(opening(await call<Terms>("/v1/treaty", { params: { digest: t.digest } })));
    document.querySelector("textarea")?.focus();
  });
  return (
    <article class="page">
      <header><h1>{terms ? `Treaty, version ${terms.version}` : all.data?.in_force === "" ? "No treaty is in force" : "Treaty"}</h1></header>
      {terms && <Summary terms={terms} />}
      {terms && <WhoGetsWhat members={Object.keys(terms.levels)} />}
      <section>
        <h2>Versions and drafts</h2>
        <Problem error={action.error} />
        <div class="card wide">
          <Caveat live={all} />
          <table>
            <thead><tr><th>Version</th><th>Digest</th><th>Standing</th><th>Signed by</th><th><span class="unseen">Text</span></th></tr></thead>
            <tbody>
              {all.data?.treaties.toReversed().map((t) => (
                <tr key={t.digest}>
                  <td>{t.version}</td>
                  <td><code title={t.digest}>{t.digest.slice(0, 12)}</code></td>
                  <td>
                    {t.status}{t.status === "waiting" && ` for ${listed(t.unsigned ?? [])}`}
                    {Object.entries(t.refusals ?? {}).map(([network, why]) => <blockquote key={network} dir="auto">{network}: {plain(why)}</blockquote>)}
                  </td>
                  <td>{listed(t.signed ?? [])}</td>
                  <td class="number"><button onClick={() => (edited ? setAsking(t) : load(t))}>Open the text</button></td>
                </tr>
              ))}
            </tbody>
          </table>
        </div>
      </section>
      {all.data?.admissions && <Admissions all={all.data.admissions} />}
      <Draft
        text={shown?.text ?? ""} edit={(text) => setOpened({ version: 0, original: "", ...shown, text })} mayPreview={me.role === "operator"} inForce={terms?.digest}
        caption={shown?.version ? `${edited ? "Your edits of" : "The text of"} version ${shown.version}${shown.original === terms?.text ? ", which is in force" : ", which is not in force"}.` : ""}
      />
      {asking && (
        <Dialog title="Discard your edits?" closed={() => setAsking(undefined)}>
          <p>The text of version {asking.version} would take their place.</p>
          <footer>
            <button class="primary" onClick={closeDialog}>Keep them</button>
            <button onClick={() => load(asking)}>Discard them</button>
          </footer>
        </Dialog>
      )}
    </article>
  );
}

function Admissions({ all }: { all: Admission[] }) {
  return (
    <section>
      <h2>Admissions</h2>
      <div class="card wide">
        <table>
          <thead><tr><th>Network</th><th>Root key</th><th>Standing</th><th>Signed by</th></tr></thead>
          <tbody>
            {all.map((a) => (
              <tr key={a.network + a.root_key}>
                <td>{a.network}</td>
                <td><code class="key">{a.root_key}</code></td>
                <td>{a.status}{a.partial && `; all its facts are partial, since it is ${a.paused_by ? `paused by ${listed(a.paused_by)}` : "catching up"}`}</td>
                <td>{listed(a.signed ?? [])}</td>
              </tr>
            ))}
          </tbody>
        </table>
      </div>
    </section>
  );
}

function Summary({ terms }: { terms: Terms }) {
  const members = Object.entries(terms.levels);
  return (
    <div class="pair">
      <section>
        <h2>How levels count</h2>
        <div class="card wide">
          <table>
            <thead><tr><th>Class</th><th class="number">Weight</th>{members.map(([name]) => <th key={name}>{name}</th>)}</tr></thead>
            <tbody>
              {terms.classes.map((c, index) => (
                <tr key={c.name}>
                  <td><b>{c.name}</b></td><td class="number">{c.weight}</td>
                  {members.map(([name, levels]) => <td key={name}>{levels.filter((l) => l.class === index).map((l) => l.name).join(", ")}</td>)}
                </tr>
              )).reverse()}
            </tbody>
          </table>
        </div>
      </section>
      <section>
        <h2>Who may rule</h2>
        <div class="card wide">
          {terms.mandates ? (
            <table>
              <thead><tr><th>On</th><th>Who</th></tr></thead>
              <tbody>{terms.mandates.map((m, i) => <tr key={i}><td><b>{m.kinds?.join(", ") ?? "anything else"}</b></td><td>{describeMandate(terms, m)}</td></tr>)}</tbody>
            </table>
          ) : <p class="empty">Nobody.</p>}
        </div>
      </section>
    </div>
  );
}
