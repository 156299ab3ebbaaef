import { useState } from "preact/hooks";
import { authorFor, levelFor, type Author } from "../author";
import { count, minute, plural } from "../format";
import { keep, recall } from "../kept";
import { useAction } from "../live";
import { Name, Problem } from "../marks";
import { useSituation } from "../situation";
import { Assign } from "./assign";
import { Bulk } from "./bulk";
import type { BulkEntry, Entry, Ticked } from "./types";

/** The most entries that one request takes. */
export const mostSelected = 1000;

/** Some rulings that were made together from this tab. */
type Batch = { at: number; level: string; reason: string; entries: BulkEntry[] };

type Props = { selected: Entry[]; total: number; selectAll: () => Promise<void>; clear: () => void };

/** What can be done with a selection, and what can be undone. */
export function Actions({ selected, total, selectAll, clear }: Props) {
  const { me, terms } = useSituation();
  const action = useAction();
  const [batches, setBatches] = useState(() => recall<Batch[]>("batches") ?? []);
  const [opened, setOpened] = useState<{ entries: Ticked[]; author: Author; level: string; undoes?: Batch; earlier: Batch[] }>();
  const remember = (all: Batch[]) => {
    keep("batches", all);
    setBatches(all);
  };
  const open = (entries: Ticked[], level: string, undoes?: Batch) => action.run(async () => setOpened({ entries, level, undoes, earlier: batches, author: await authorFor(me, level) }));
  const closed = (done: boolean) => {
    if (done && opened?.undoes) remember(batches.filter((b) => b !== opened.undoes));
    else if (done) clear();
    setOpened(undefined);
  };
  const level = levelFor(me, terms, selected.map((e) => e.thing));
  const most = Math.min(total, mostSelected);
  const [last, ...earlier] = batches.map((b) => (
    <p key={b.at} class="batch">
      <span>At {minute(b.at)} you sent {plural(b.entries.length, "ruling")}: <Name of={b.reason} /></span>
      <button onClick={() => open(b.entries, b.level, b)}>Undo…</button>
    </p>
  ));
  return (
    <div class="selection actions">
      {selected.length > 0 ? (
        <>
          <b role="status">{count(selected.length)} selected</b>
          {selected.length < most && <button class="plain" onClick={() => action.run(selectAll)}>{total > most ? `Select the first ${count(most)}` : `Select all ${count(most)}`}</button>}
          <button class="plain" onClick={clear}>Select none</button>
          <Assign entries={selected} done={clear} />
          {level && <button class="primary" data-key="r" onClick={() => open(selected.map(({ thing, attribute, name, inputs_digest }) => ({ thing, attribute, name, inputs_digest })), level)}>Rule on these…</button>}
        </>
      ) : (
        <>
          {last ?? <span class="quiet">Tick entries to take them, put them off, or rule on many at once.</span>}
          {earlier.length > 0 && <details><summary>Earlier</summary>{earlier}</details>}
        </>
      )}
      <Problem error={action.error} />
      {opened && (
        <Bulk
          entries={opened.entries} author={opened.author} undo={!!opened.undoes} closed={closed}
          sent={(entries, reason) => opened.undoes ?? remember(entries.length ? [{ at: Date.now(), level: opened.level, reason, entries }, ...opened.earlier.slice(0, 9)] : opened.earlier)}
        />
      )}
    </div>
  );
}
