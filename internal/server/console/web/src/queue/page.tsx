import { useState } from "preact/hooks";
import { call } from "../api";
import { FactTable, pageSize } from "../facts";
import { filterOf, Filters, Select } from "../filters";
import { count, listed } from "../format";
import { keep, recall } from "../kept";
import { useLive } from "../live";
import { Tag } from "../marks";
import { kindOf, mandateOf, own, reasonsOf } from "../meaning";
import { adjust, whyHref, type Route } from "../route";
import { useSituation } from "../situation";
import { Actions, mostSelected } from "./actions";
import { mayAssign, Progress } from "./assign";
import type { Entry, QueuePage } from "./types";

const views = { mine: "Yours to decide", taken: "Taken by you", "put-off": "Put off", all: "All" };
const hiddenAs = { no_mandate: "for others to rule on", awaiting: "awaiting another network", taken: "taken by colleagues", put_off: "put off" };

/** The escalated facts, most dangerous first. */
export function Queue({ params }: { params: Route["params"] }) {
  const { me, glossary } = useSituation();
  const works = mayAssign(me);
  const view = params.view ?? (works ? "mine" : "all");
  const filter = filterOf(params);
  const query = { ...filter, reason: params.reason, ...(view === "mine" ? { mine: true } : { show: view }), stale: true };
  const live = useLive<QueuePage>("/v1/queue", { ...query, cursor: params.cursor, limit: pageSize });
  const page = live.data;
  const { selected, has, select, clear } = useSelection(JSON.stringify(query), page);
  const selectAll = async () => select((await call<QueuePage>("/v1/queue", { params: { ...query, limit: mostSelected } })).facts, true);
  const box = (label: string, entries: Entry[]) => (
    <label><input type="checkbox" aria-label={label} checked={entries.every(has)} onChange={(e) => select(entries, e.currentTarget.checked)} /></label>
  );
  const hidden = Object.entries(hiddenAs).flatMap(([cause, words]) => (own(page?.hidden, cause) ? [`${count(own(page?.hidden, cause) ?? 0)} ${words}`] : []));
  const narrowed = Object.keys(filter).length > 0 || !!params.reason || hidden.length > 0 || view === "taken" || view === "put-off";
  return (
    <div class="queue">
      <header>
        <h1 title="Most dangerous first, in the same order in every network. Until it is settled, a contested fact shows its most cautious value.">Needs a decision</h1>
        <span class="actions" role="group" aria-label="Whose entries">
          {Object.entries(views).map(([name, label]) => (works || name === "all" || name === "put-off") && (
            <button key={name} aria-pressed={name === view} onClick={() => adjust({ view: name, cursor: undefined })}>{label}</button>
          ))}
        </span>
        {hidden.length > 0 && <p class="hidden quiet">Not shown: {listed(hidden)}.</p>}
      </header>
      <Filters params={params} rows={page?.facts} counts={page}>
        <Select
          name="reason" value={params.reason} counts={page?.reasons} options={Object.keys(page?.reasons ?? {}).filter((name) => name !== "contested")}
          say={(name) => own(glossary?.reasons, name) ?? name}
        />
      </Filters>
      {works && <Actions selected={selected} total={page?.total ?? 0} selectAll={selectAll} clear={clear} />}
      <FactTable
        live={live} cursor={params.cursor} noun="escalated fact"
        empty={narrowed ? "No escalated fact is in this part of the queue." : "Nothing needs a decision."}
        first={works ? { class: "pick", title: box("Select this page", page?.facts ?? []), cell: (f) => box(`Select ${f.thing} ${f.attribute}`, [f]) } : undefined}
        extra={{ class: "why", title: "Why", cell: (f) => <Reasons entry={f} /> }}
      />
    </div>
  );
}

/** The entries that are ticked in one list, on any of its pages, each as it was last shown. They outlast a look at one of them. */
function useSelection(list: string, page: QueuePage | undefined) {
  const [state, setState] = useState(() => recall<{ list: string; ticked: Entry[] }>("ticked"));
  const shown = new Map(page?.facts.map((e) => [whyHref(e), e])), entries = new Map<string, Entry>();
  for (const e of state?.list === list ? state.ticked : []) {
    const now = shown.get(whyHref(e));
    // It keeps the inputs that it was ticked with, by which a bulk ruling tells that more has come since.
    if (now || shown.size !== page?.total) entries.set(whyHref(e), { ...(now ?? e), inputs_digest: e.inputs_digest }); // or else it has left the list
  }
  const save = (ticked: Entry[]) => {
    setState({ list, ticked });
    keep("ticked", { list, ticked });
  };
  const select = (some: Entry[], on: boolean) => {
    for (const e of some) {
      if (!on) entries.delete(whyHref(e));
      else if (entries.size < mostSelected && !entries.has(whyHref(e))) entries.set(whyHref(e), e);
    }
    save([...entries.values()]);
  };
  return { selected: [...entries.values()], has: (e: Entry) => entries.has(whyHref(e)), select, clear: () => save([]) };
}

function Reasons({ entry }: { entry: Entry }) {
  const { me, terms, glossary } = useSituation();
  const mandate = mandateOf(terms, entry.thing);
  return (
    <>
      {entry.hazard && <Tag name="hazard" />} {terms?.urgent?.includes(kindOf(entry.thing)) && <span class="tag">Urgent</span>}{" "}
      {reasonsOf(glossary, entry, !!entry.pending).join(". ")}
      {terms && !mandate?.by.includes(me.network) && <div class="quiet small">{mandate ? `For ${listed(mandate.by)} to rule on` : "Nobody may rule on it"}</div>}
      <Progress entry={entry} />
    </>
  );
}
