import { useEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "../api";
import { Icon, Name, Shown, Tag } from "../marks";
import { markNames, type Mark } from "../meaning";
import { staleNetworks, useSituation } from "../situation";
import type { Imports, Point } from "../types";
import type { Chart, Hover } from "./chart";

type Props = { filter: Record<string, string>; pointed?: Point; area?: string; moved: (bbox: string, byHand: boolean) => void };

/** The map with its controls. Its code loads after the table, which never waits for it. */
export function MapPanel({ filter, pointed, area, moved }: Props) {
  const situation = useSituation();
  const { features } = situation;
  const frame = useRef<HTMLDivElement>(null);
  const [chart, setChart] = useState<Chart>();
  const [notice, setNotice] = useState("");
  const [basemap, setBasemap] = useState("");
  const [hover, setHover] = useState<Hover>();
  const stale = staleNetworks(situation).join(" ");
  const latest = useRef(situation);
  latest.current = situation;
  const wanted = JSON.stringify(filter);

  useEffect(() => {
    let made: Chart | undefined;
    let gone = false;
    import("./chart").then(({ Chart }) => {
      const listener = { moved, hovered: setHover, notice: setNotice, stale: (imports: Imports) => staleNetworks(latest.current, imports) };
      if (!gone && frame.current) setChart((made = new Chart(frame.current, listener)));
    }, () => setNotice("The map could not be fetched from the store that served this page. The table lists everything.")).catch(() => setNotice("The map could not start; it needs a browser with WebGL. The table lists everything."));
    return () => {
      gone = true;
      made?.remove();
    };
  }, [moved]);
  useEffect(() => chart?.goTo(area), [chart, area]);
  useEffect(() => chart?.follow(JSON.parse(wanted) as Props["filter"]), [chart, wanted]);
  useEffect(() => chart?.redraw(), [chart, stale]);
  useEffect(() => chart?.point(pointed), [chart, pointed]);
  useEffect(() => {
    if (features?.basemap) chart?.addBasemap().then(setBasemap, (err: unknown) => setBasemap(`The base map could not be read: ${messageOf(err)}`));
  }, [chart, features?.basemap]);

  return (
    <section class="map" aria-label="Map">
      <div class="frame" ref={frame} />
      {chart && (
        <div class="controls">
          <button aria-label="Zoom in" onClick={() => chart.zoom(1)}>+</button>
          <button aria-label="Zoom out" onClick={() => chart.zoom(-1)}>−</button>
          <button title="Show all that passes the filters" onClick={() => chart.fit()}>Fit</button>
        </div>
      )}
      {notice && <p class="notice" role="status">{notice}</p>}
      {basemap && <p class="credit">{basemap}</p>}
      {hover && (
        <div class={`hover ${hover.x > (frame.current?.clientWidth ?? 0) / 2 ? "left" : ""}`} style={{ left: `${hover.x}px`, top: `${hover.y}px` }}>
          {hover.fact ? (
            <>
              {hover.fact.name && <div><b><Name of={hover.fact.name} /></b></div>}
              <b><Name of={hover.fact.thing} /></b> <Name class="quiet" of={hover.fact.attribute} />
              <div><Shown outcome={hover.fact} /> {hover.stale && <Tag name="stale" />}</div>
              {hover.fact.source && <div class="quiet small"><Name of={hover.fact.source} />, for <Name of={hover.fact.authority ?? ""} />, in {hover.fact.network}</div>}
            </>
          ) : hover.text}
        </div>
      )}
      <ul class="legend" aria-label="Legend">
        {Object.entries(markNames).map(([mark, name]) => <li key={mark}><Icon name={mark as Mark} />{name}</li>)}
        <li><Icon name="stale" />Stale</li>
      </ul>
    </section>
  );
}
