import type { Key, Page, Ruled, Summary, Value, Verdict } from "../types";

export type Assignment = { by: string; until: string; note?: string };
export type Pending = { value: Value; by: string[]; awaits: string[]; withholding?: string[] };
export type Entry = Summary & { mark: string; inputs_digest: string; taken?: Assignment; put_off?: Assignment; pending?: Pending };
export type Counts = Record<string, number>;
export type QueuePage = Page<Entry> & { kinds: Counts; reasons: Counts; areas: Counts; unplaced: number; hidden: Record<"no_mandate" | "awaiting" | "put_off" | "taken", number> };
export type BulkEntry = Key & { value?: Value; seen?: string };
/** An entry, with what the queue showed of it. */
export type Ticked = BulkEntry & { name?: string; inputs_digest?: string };
export type BulkResult = BulkEntry & { before?: Verdict; notes?: Record<string, string>; after?: Ruled; error?: string; retry?: boolean };
