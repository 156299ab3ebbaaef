import { FactTable, pageSize } from "./facts";
import { filterOf, Filters } from "./filters";
import { listed } from "./format";
import { useLive } from "./live";
import { Tag } from "./marks";
import { kindOf, mandateOf, reasonsOf } from "./meaning";
import type { Route } from "./route";
import { useSituation } from "./situation";
import type { Page, Summary } from "./types";

/** The escalated facts, most dangerous first. */
export function Queue({ params }: { params: Route["params"] }) {
  const { terms, glossary } = useSituation();
  const filter = filterOf(params);
  const live = useLive<Page>("/v1/contested", { ...filter, cursor: params.cursor, limit: pageSize, stale: true });
  const danger = (f: Summary) => (
    <span class="tags">
      {f.hazard && <Tag name="hazard" />}
      {terms?.urgent?.includes(kindOf(f.thing)) && <span class="tag">Urgent</span>}
    </span>
  );
  const decider = (f: Summary) => {
    const m = mandateOf(terms, f.thing);
    return m ? listed(m.by, m.together ? "conjunction" : "disjunction") : terms && "nobody";
  };
  return (
    <div class="queue">
      <header>
        <h1>Needs a decision</h1>
        <p class="quiet">Most dangerous first, in the same order in every network. Until it is settled, a contested fact shows its most cautious value.</p>
      </header>
      <Filters params={params} rows={live.data?.facts} />
      <FactTable
        live={live} cursor={params.cursor} noun="escalated fact"
        empty={Object.keys(filter).length ? "No escalated fact passes these filters." : "Nothing needs a decision."}
        extra={[
          { title: "Danger", cell: danger },
          { title: "Why", cell: (f) => reasonsOf(glossary, f).map((reason) => <div key={reason}>{reason}</div>) },
          { title: "Who may rule", cell: decider },
        ]}
      />
    </div>
  );
}
