/** What was seen. See docs/reference/api.md for the fields. */
export type Observation = {
    thing: string;
    attribute: string;
    value?: string | number | boolean;
    withdrawn?: boolean;
    note?: string;
    location?: object;
    confidence?: number;
    age_seconds?: number;
    /** When it was seen, in RFC 3339, if that was not just now. It can only make the report older. */
    observed_at?: string;
    until?: string;
    witness?: string;
    home_only?: boolean;
};
/** Who a token's holder is. */
export type Member = {
    network: string;
    name: string;
    role: string;
    authority?: string;
    level?: string;
};
export type Report = {
    seq: number;
    observation: Observation;
    /** Saved means that a majority of the network's replicas have it on disk. */
    state: "waiting" | "saved" | "refused";
    /** The device's own date when it was made, in milliseconds. It is for people to read, and is not sent. */
    made: number;
    id?: string;
    /** It is saved, but may not count as meant. Show these to a person. */
    warnings?: string[];
    /** Why it was refused, or why it still waits. */
    error?: string;
    /** Who made it, if the device has since been enrolled as someone else. */
    former?: Member;
};
/** One device's reports, in IndexedDB. Any number of tabs and workers may use one. It fires "change" when a report or the enrolment does. */
export declare class Outbox extends EventTarget {
    #private;
    constructor(name?: string);
    /** Trades a one-time code for a token. If the answer is lost, the same device may ask again. */
    enrol(urls: string[], code: string): Promise<Member>;
    /** Enrols with a token. Reports that wait under another name are not this one's to send, so they are shown as refused. */
    useToken(urls: string[], token: string): Promise<Member>;
    /** Replaces the stores between which calls fail over. */
    setStores(urls: string[]): Promise<void>;
    /** Returns the stores between which calls fail over. */
    stores(): Promise<string[]>;
    /** Returns who is enrolled, if anyone. It needs no connection. */
    member(): Promise<Member | undefined>;
    /** Resolves once the report is on the device's disk. It needs no connection: flush sends it. */
    report(observation: Observation): Promise<Report>;
    /** Lists, oldest first, the reports that wait or were refused, and the last 200 that were saved. */
    reports(): Promise<Report[]>;
    /** Takes a refused report off the list. */
    dismiss(seq: number): Promise<void>;
    /** Sends what waits, and renews the time token. If some report still waits, it fails. A store's refusal has its HTTP status in `status`. */
    flush(): Promise<void>;
    /** Reads any route of the API, such as "/v1/places?text=mill". */
    get<T>(path: string): Promise<T>;
}
