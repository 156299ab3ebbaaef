import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { call, mayPass, withValue } from "../api";
import type { Author } from "../author";
import { closeDialog, Dialog } from "../dialog";
import { count, listed, plain, plural } from "../format";
import { refresh, useAction } from "../live";
import { Problem, Tag } from "../marks";
import { own, scaleOf } from "../meaning";
import { whyHref } from "../route";
import { staleNetworks, useSituation } from "../situation";
import { Lasts, Reason } from "../terms";
import type { Terms } from "../types";
import { eases, Preview } from "./preview";
import type { BulkEntry, BulkResult, Ticked } from "./types";

function send(entries: BulkEntry[], terms: object, token?: string, signal?: AbortSignal) {
  const rulings = entries.map(({ thing, attribute, seen, value }) => withValue({ thing, attribute, seen }, value));
  const body = `{"rulings":[${rulings.join()}],${JSON.stringify(terms).slice(1)}`;
  return call<{ results: BulkResult[] }>("/v1/rulings/bulk", { body, token, signal, patience: 120_000 }).then(({ results }) => results);
}

/** Returns the words that the treaty lists for every one of some facts. */
function sharedValues(terms: Terms | undefined, entries: BulkEntry[]) {
  const lists = entries.map((e) => scaleOf(terms, e) ?? (own(terms?.scales, e.attribute) && terms?.default)).map((s) => [...(s?.hazards ?? []), ...(s?.clear ?? [])]);
  return (lists[0] ?? []).filter((v) => typeof v === "string").filter((v) => lists.every((list) => list.includes(v)));
}

/** Leaves out an entry whose inputs are not those that it was ticked with. */
function unlessChanged(result: BulkResult, ticked: string | undefined): BulkResult {
  const { before } = result;
  // The digest of a fact that rests on a summary goes on with more.
  if (ticked === undefined || !before || (before.rank && before.inputs_digest.startsWith(ticked))) return result;
  const decided = !before.rank || before.inputs.some((i) => i.ruling);
  return { ...result, after: undefined, error: decided ? "it has been settled or ruled on since you ticked it" : "a new report has come since you ticked it, so open it and read that" };
}

const entryOf = ({ thing, attribute, seen }: BulkEntry): BulkEntry => ({ thing, attribute, seen });

type Props = {
  entries: Ticked[];
  author: Author;
  undo?: boolean;
  /** Is told of all the entries that may have been saved: before each try, since its answer may never come, and again after it. */
  sent?: (entries: BulkEntry[], reason: string) => void;
  closed: (done: boolean) => void;
};

/** Rules on many facts, or takes those rulings back, after a preview. */
export function Bulk({ entries, author, undo = false, sent, closed }: Props) {
  const situation = useSituation();
  const [value, setValue] = useState("");
  const [lasts, setLasts] = useState("");
  const [reason, setReason] = useState("");
  const [preview, setPreview] = useState<{ results?: BulkResult[]; error?: unknown; read?: boolean }>({});
  const [saved, setSaved] = useState<BulkResult[]>();
  const [tries, setTries] = useState(0);
  const action = useAction();
  // Each fact is held to the inputs that it was first shown with: nobody reads a thousand again after changing a term.
  const seen = useRef<(string | undefined)[]>([]);
  const maybeSaved = useRef(new Map<string, BulkEntry>());
  useEffect(() => {
    const attempt = new AbortController();
    const show = (outcome: typeof preview) => attempt.signal.aborted || setPreview(outcome);
    show({});
    send(entries.map((e, i) => ({ ...e, seen: e.seen ?? seen.current[i], value: value || undefined })), { undo, lasts_seconds: Number(lasts), dry_run: true }, author.token, attempt.signal)
      .then((results) => {
        if (!attempt.signal.aborted) results.forEach((r, i) => (seen.current[i] ??= r.seen));
        show({ results: results.map((r, i) => unlessChanged(r, entries[i]?.inputs_digest)) });
      }, (error: unknown) => show({ error }));
    return () => attempt.abort();
  }, [entries, value, lasts, undo, author.token, tries]);

  const { results } = preview;
  const ready = results?.filter((r) => r.after) ?? [];
  const eased = ready.filter(eases).length;
  const left = useMemo(() => saved?.filter((r) => r.error), [saved]);
  const unsure = mayPass(action.error) || !!left?.some((r) => r.retry);
  const finished = !!saved && !unsure;
  const list = useMemo(() => results && <Preview results={left ?? results} names={new Map(entries.map((e) => [e.thing, e.name]))} />, [results, left, entries]);
  const submit = (e: Event) => {
    e.preventDefault();
    action.run(async () => {
      const withEarlier = (some: BulkEntry[]) => new Map([...maybeSaved.current, ...some.map((e) => [whyHref(e), entryOf(e)] as const)]);
      const settle = (some: BulkEntry[]) => sent?.([...(maybeSaved.current = withEarlier(some)).values()], reason);
      sent?.([...withEarlier(ready).values()], reason);
      const answers = await send(ready, { undo, lasts_seconds: Number(lasts), reason }, author.token).catch((error: unknown) => {
        settle(mayPass(error) ? ready : []);
        throw error;
      });
      settle(ready.filter((_, i) => !answers[i]?.error || answers[i].retry));
      refresh();
      const all = [...(results ?? []).filter((r) => !r.after).map((r) => ({ ...r, retry: false })), ...answers];
      if (all.some((r) => r.error)) setSaved(all);
      else closed(true);
    });
  };
  const cutOff = staleNetworks(situation);
  return (
    <Dialog wide title={undo ? `Take back ${plural(entries.length, "ruling")}` : `Rule on ${plural(entries.length, "fact")}`} closed={() => closed(finished)} locked={action.busy}>
      <form onSubmit={submit} inert={action.busy}>
        {!undo && !saved && (
          <div class="terms">
            <label class="field">Each is
              <select name="as" disabled={unsure} value={value} onChange={(e) => setValue(e.currentTarget.value)}>
                <option value="">its most cautious value</option>
                {sharedValues(situation.terms, entries).map((v) => <option key={v}>{v}</option>)}
              </select>
            </label>
            <Lasts value={lasts} set={setLasts} disabled={unsure} />
          </div>
        )}
        {saved && left && <p class="notice" role="alert">{count(saved.length - left.length)} of {count(saved.length)} saved. These were not:</p>}
        {list ?? (!preview.error && <p class="empty" role="status">Working out the results…</p>)}
        {!!preview.error && <><Problem error={preview.error} /><button type="button" onClick={() => setTries(tries + 1)}>Try again</button></>}
        {eased > 0 && !saved && (
          <label class="check notice bad">
            <input type="checkbox" name="read" required checked={!!preview.read} onChange={(e) => setPreview({ results, read: e.currentTarget.checked })} />
            {count(eased)} would lose a hazard or become all clear. I have read what is listed for each.
          </label>
        )}
        {!finished && <Reason value={reason} set={setReason} disabled={unsure} />}
        {!finished && <p class="quiet small">You act as {plain(author.name)}.{!undo && " A fact whose inputs change before you save is left out. You can take the rulings back from this tab."}</p>}
        {cutOff.length > 0 && <p class="notice hatched"><Tag name="stale" /> You may lack reports and rulings from {listed(cutOff)}.</p>}
        <Problem error={action.error} />
        {unsure && <p class="notice">Some may have been saved. Saving again makes no second ruling.</p>}
        <footer>
          {!action.busy && <button type="button" onClick={closeDialog}>{saved || unsure ? "Close" : "Cancel"}</button>}
          {!finished && <button class="primary" disabled={action.busy ?? ready.length === 0}>{action.busy ? "Saving…" : `${undo ? "Take back" : "Save"} ${plural(ready.length, "ruling")}`}</button>}
        </footer>
      </form>
    </Dialog>
  );
}
