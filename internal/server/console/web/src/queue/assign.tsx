import { useState } from "preact/hooks";
import { change } from "../api";
import { closeDialog, Dialog } from "../dialog";
import { count, listed, moment, plain, span } from "../format";
import { refresh, useAction } from "../live";
import { Name, Problem, Said } from "../marks";
import { useSituation } from "../situation";
import type { Member } from "../types";
import type { Entry } from "./types";

export const mayAssign = (me: Member) => me.role === "officer" || me.role === "operator";

/** Says whose word an entry awaits, and who is seeing to it. */
export function Progress({ entry: { pending, taken, put_off: putOff } }: { entry: Entry }) {
  const { me } = useSituation();
  const names = (networks: string[]) => listed(networks.map((name) => (name === me.network ? "your network" : name)));
  const held = taken ?? putOff;
  return (
    <>
      {pending && <div class="progress">{names(pending.by)} {pending.by.length > 1 ? "have" : "has"} ruled <Said value={pending.value} />, and {pending.by.length > 1 ? "await" : "awaits"} {names(pending.awaits)}</div>}
      {pending?.withholding && <div class="progress">No ruling by {listed(pending.withholding)} can end this here: its rulings on this kind of thing are withheld, and cannot reach your network</div>}
      {held && (
        <div class="progress">
          {taken ? "Taken" : "Put off"} by {held.by === me.name ? "you" : <Name of={held.by} />} until {moment(held.until).slice(0, -3)}{held.note && <>: <Name of={held.note} /></>}
        </div>
      )}
    </>
  );
}

type Request = { action: "take" | "put-off" | "release"; for_seconds?: number; note?: string; force?: boolean };

/** The buttons that take some entries, put them off, or give them back. */
export function Assign({ entries, done }: { entries: Entry[]; done?: () => void }) {
  const action = useAction();
  const [puttingOff, setPuttingOff] = useState<Entry[]>();
  const [clash, setClash] = useState<{ request: Request; entries: Entry[]; by: string[] }>();
  const send = (request: Request, some: Entry[]) => action.run(async () => {
    const body = JSON.stringify({ ...request, entries: some.map(({ thing, attribute, mark }) => ({ thing, attribute, mark })) });
    const { taken_by: by } = await change<{ taken_by: string[] }>("/v1/queue", { body });
    const left = some.filter((_, i) => by[i]);
    setPuttingOff(undefined);
    setClash(left.length ? { request, entries: left, by: [...new Set(by.filter(Boolean))] } : undefined);
    refresh();
    if (!left.length) done?.();
  });
  const putOff = (e: Event) => {
    e.preventDefault();
    const form = new FormData(e.currentTarget as HTMLFormElement);
    send({ action: "put-off", for_seconds: Number(form.get("for")), note: form.get("note") as string }, puttingOff ?? []);
  };
  return (
    <>
      <button onClick={() => send({ action: "take" }, entries)} title="Tell colleagues that you are seeing to it, for an hour">Take</button>
      <button onClick={() => setPuttingOff(entries)}>Put off…</button>
      {entries.some((e) => e.taken ?? e.put_off) && <button onClick={() => send({ action: "release" }, entries)}>Give back</button>}
      {!puttingOff && <Problem error={action.error} />}
      {clash && (
        <p class="notice" role="alert">
          {count(clash.entries.length)} already taken by {plain(listed(clash.by))}.{" "}
          <button onClick={() => send({ ...clash.request, force: true }, clash.entries)}>Do it anyway</button>
        </p>
      )}
      {puttingOff && (
        <Dialog title={`Put off ${puttingOff.length === 1 ? "this entry" : `${count(puttingOff.length)} entries`}`} closed={() => setPuttingOff(undefined)}>
          <form onSubmit={putOff}>
            <label class="field">For<select name="for">{[1, 3, 6, 12, 24, 72].map((h) => <option key={h} value={3600 * h}>{span(3_600_000 * h)}</option>)}</select></label>
            <label class="field">Note for colleagues<input name="note" maxLength={64} autocomplete="off" /></label>
            <p class="quiet small">This changes no fact. An entry comes back at once if its value, urgency or reasons change.</p>
            <Problem error={action.error} />
            <footer><button type="button" onClick={closeDialog}>Cancel</button><button class="primary" disabled={action.busy}>Put off</button></footer>
          </form>
        </Dialog>
      )}
    </>
  );
}
