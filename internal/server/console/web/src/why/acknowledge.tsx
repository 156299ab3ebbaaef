import { useState } from "preact/hooks";
import { call } from "../api";
import type { Author } from "../author";
import { closeDialog, Dialog } from "../dialog";
import { refresh, useAction } from "../live";
import { Name, Problem, Said } from "../marks";
import { Reason } from "../terms";
import type { Verdict } from "../types";

/** Accepts that other networks go on showing a less cautious value. */
export function Acknowledge({ seen, author, closed }: { seen: Verdict; author: Author; closed: () => void }) {
  const [reason, setReason] = useState("");
  const action = useAction();
  const submit = (e: Event) => {
    e.preventDefault();
    action.run(async () => {
      await call("/v1/acknowledgements", { body: JSON.stringify({ thing: seen.thing, attribute: seen.attribute, seen: seen.inputs_digest, reason }), token: author.token });
      closed();
      refresh();
    });
  };
  return (
    <Dialog title={<>Leave other networks untold of <Name of={seen.thing} /></>} closed={closed} locked={action.busy}>
      <form onSubmit={submit} inert={action.busy}>
        <p class="notice">They will go on showing <Said value={seen.withheld?.abroad} />, and may send crews on that. To tell them, rule and share the value instead.</p>
        <Reason value={reason} set={setReason} />
        <p class="quiet small">You acknowledge this as <Name of={author.name} />. It stays in this network. The fact is queued again if its leading report ends, or their value changes.</p>
        <Problem error={action.error} />
        <footer>
          {!action.busy && <button type="button" onClick={closeDialog}>Cancel</button>}
          <button class="primary" disabled={action.busy}>{action.busy ? "Saving…" : "Acknowledge"}</button>
        </footer>
      </form>
    </Dialog>
  );
}
