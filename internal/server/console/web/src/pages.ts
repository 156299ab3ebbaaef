import type { ComponentType } from "preact";
import { Alerts } from "./alerts/page";
import { Health } from "./health/page";
import { Known } from "./past/known";
import { Merges } from "./past/merges";
import { Picture } from "./picture";
import { Queue } from "./queue/page";
import type { Route } from "./route";
import { Same } from "./same";
import { Totals } from "./totals/page";
import { Sitrep } from "./totals/sitrep";
import { Treaty } from "./treaty";
import { Why } from "./why/page";

/** A page of the console, at the address `#/NAME`. */
export type Page = {
  name: string;
  View: ComponentType<{ params: Route["params"] }>;
  /** Its link in the top bar, and the key that follows the link. A page with none is reached from other pages. */
  link?: [label: string, key: string];
  /** The search box narrows it, through the parameter `text`. */
  searched?: boolean;
  /** Its link leads back to the filter and page that it was left at. */
  resumed?: boolean;
};

const picture: Page = { name: "", View: Picture, link: ["Picture", "p"], searched: true };

/** Every page, in the order of the top bar. */
export const pages: Page[] = [
  picture,
  { name: "contested", View: Queue, link: ["Contested", "c"], searched: true, resumed: true },
  { name: "alerts", View: Alerts, link: ["Alerts", "a"] },
  { name: "merges", View: Merges, link: ["Merges", "m"] },
  { name: "totals", View: Totals, link: ["Totals", "s"] },
  { name: "same", View: Same, link: ["Linked ids", "i"] },
  { name: "treaty", View: Treaty, link: ["Treaty", "t"] },
  { name: "health", View: Health, link: ["Health", "h"] },
  { name: "why", View: Why },
  { name: "known", View: Known },
  { name: "sitrep", View: Sitrep },
];

export const pageNamed = (name: string) => pages.find((page) => page.name === name) ?? picture;
