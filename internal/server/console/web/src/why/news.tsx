import { useLive } from "../live";
import { own } from "../meaning";
import type { History, Input, Verdict } from "../types";
import { Brief } from "./report";

/** Returns the inputs that a fact has gained. An entry of a summary has no id, and no ruling on a changed summary is saved. */
export function newInputs(seen: Verdict, now: Verdict) {
  const ids = new Set(seen.inputs.map((i) => i.id));
  return now.inputs.filter((i) => i.id && !ids.has(i.id));
}

/** Whether an input would leave a ruling that disagrees with it standing, so that only a person can heed it. */
export const isSilent = (i: Input) => i.value !== undefined && !["supports", "opposes", "ruling", "pending", "reopened", "replaced"].includes(i.role);

/** The inputs that have come while the ruling dialog was open. */
export function News({ fact, inputs, weigh }: { fact: Verdict; inputs: Input[]; weigh: () => void }) {
  const sorted = inputs.toSorted((a, b) => Number(b.hazard ?? 0) - Number(a.hazard ?? 0));
  const ids = sorted.slice(0, 100).map((i) => i.id).join();
  const past = useLive<History>("/v1/history", { thing: fact.thing, attribute: fact.attribute, limit: 1, notes_of: ids, stale: true }, Infinity, "notes");
  return (
    <div class="news notice bad" role="alert">
      <b>These have come since you opened this.</b>
      <ul>{sorted.map((i) => <Brief key={i.id} report={i} role={i.role} note={own(past.data?.notes, i.id)} />)}</ul>
      <span>Unless you weigh them, one that counts and disagrees will reopen your ruling. One that the treaty sets aside will not.</span>
      <button type="button" disabled={!past.data && !past.error} onClick={weigh}>I have weighed these too</button>
    </div>
  );
}
