import { Map, prewarm, ScaleControl, setWorkerUrl, type GeoJSONSource, type MapMouseEvent } from "maplibre-gl";
import type { FeatureCollection, Geometry } from "geojson";
import { messageOf } from "../api";
import { count, listed, plural } from "../format";
import { repeat } from "../live";
import { current, whyHref } from "../route";
import { themeChanges } from "../theme";
import type { Imports, Point, Summary } from "../types";
import { openBasemap, type Basemap } from "./basemap";
import { collection, features, graticule, graticuleLayers, heightOf, images, label, labelMark, layers, pixelRatio, pointFeature } from "./layers";
import { cover, extent, project, read, unproject, type Contents } from "./tiles";

export type Hover = { x: number; y: number; fact?: Summary; stale?: boolean; text?: string };
type Listener = {
  /** The view is this box. It is by hand unless the map only began there, was resized, or followed the address. */
  moved: (bbox: string, byHand: boolean) => void;
  hovered: (h?: Hover) => void;
  notice: (text: string) => void;
  /** Returns the networks whose reports may be missing from a tile with these import points. */
  stale: (imports: Imports) => string[];
};

const cameraKey = "entente.camera";
const markRadius = 8;
const nothing: Contents = { things: [], cells: [], unplaced: 0, stale: false, imports: [] };

/** Returns a shape's longitudes and latitudes, in turn. */
const numbersOf = (shape: Geometry): number[] => (shape.type === "GeometryCollection" ? shape.geometries.flatMap(numbersOf) : shape.coordinates.flat(3));

setWorkerUrl(new URL("console/map-worker.js", location.href).href);
prewarm(); // the workers then outlive each map, and the store that served their code

/** A map that keeps the things in view up to date. */
export class Chart {
  private readonly map: Map;
  private readonly loaded: Promise<unknown>;
  private readonly life = new AbortController();
  private placed: boolean;
  private filter: Record<string, string> = {};
  private contents = nothing;
  private stale: string[] = [];
  private basemap?: Basemap;
  private view?: { bbox: string; camera: string };
  /** Shows all that was last fitted again. It lasts until the map is moved in any other way. */
  private refit?: () => void;
  /** The filter is a new search, whose finds the map goes to unless it shows some already. */
  private seeking = false;
  private stopReading?: () => void;

  constructor(private readonly container: HTMLElement, private readonly listener: Listener) {
    const camera = JSON.parse(sessionStorage.getItem(cameraKey) ?? "null") as { center: [number, number]; zoom: number } | null;
    const source = () => ({ type: "geojson", data: collection([]) }) as const;
    const map = (this.map = new Map({
      container, zoom: 1, ...camera, attributionControl: false, dragRotate: false, maxPitch: 0, fadeDuration: 0,
      style: { version: 8, sources: { grid: source(), picture: source(), pointed: source() }, layers: [] },
    }));
    this.placed = camera !== null;
    map.on("styleimagemissing", ({ id }: { id: string }) => id.startsWith(labelMark) && map.addImage(id, label(id.slice(labelMark.length)), { pixelRatio }));
    map.touchZoomRotate.disableRotation();
    map.keyboard.disableRotation();
    map.addControl(new ScaleControl({}), "bottom-right");
    this.loaded = new Promise((resolve) => void map.once("load", resolve));
    this.whenLoaded(() => {
      this.paint();
      this.rule();
      themeChanges.addEventListener("change", () => this.paint(), { signal: this.life.signal });
      map.on("move", () => this.rule());
      map.on("movestart", () => listener.hovered());
      for (const type of ["dragstart", "zoomstart"] as const) map.on(type, () => (this.refit = undefined));
      map.on("resize", () => this.refit?.()); // as when a notice takes some of its room
      map.on("moveend", () => this.watch());
      map.on("mousemove", (e) => this.hover(e));
      map.on("mouseout", () => listener.hovered());
      map.on("click", (e) => this.click(e));
    });
  }

  remove() {
    this.life.abort();
    this.stopReading?.();
    this.map.remove();
  }

  /** Shows the things that pass a filter. */
  follow(filter: Record<string, string>) {
    this.seeking = !!filter.text && filter.text !== this.filter.text;
    this.filter = filter;
    this.contents = nothing;
    this.whenLoaded(() => {
      this.draw();
      this.watch();
    });
  }

  /** Shows a box, unless that is the one which the map itself last gave. */
  goTo(area?: string) {
    const [west = NaN, south = NaN, east = NaN, north = NaN] = area?.split(",").map(Number) ?? [];
    if (area === this.view?.bbox || !(Number.isFinite(west + east) && Math.abs(south) <= 90 && Math.abs(north) <= 90)) return;
    [this.placed, this.view, this.refit] = [true, undefined, undefined];
    this.map.fitBounds([west, south, east < west ? east + 360 : east, north], { animate: false });
  }

  /** Marks again which things are stale. */
  redraw() {
    this.whenLoaded(() => this.draw());
  }

  point(at?: Point) {
    this.whenLoaded(() => this.show("pointed", collection(at ? [pointFeature(at)] : [])));
  }

  zoom(by: number) {
    this.map.zoomTo(this.map.getZoom() + by, { duration: 200 });
  }

  /** Moves to where the things that pass the filter are. */
  fit() {
    this.placed = false;
    this.watch();
  }

  /** Draws the store's base map under the things, and returns its credit. */
  async addBasemap() {
    const basemap = await openBasemap();
    this.whenLoaded(() => {
      this.map.addSource("base", (this.basemap = basemap).source);
      this.paint();
    });
    return basemap.credit;
  }

  private whenLoaded(act: () => void) {
    void this.loaded.then(() => this.life.signal.aborted || act());
  }

  private show(source: string, data: FeatureCollection) {
    void this.map.getSource<GeoJSONSource>(source)?.setData(data);
  }

  private paint() {
    for (const id of this.map.getLayersOrder()) this.map.removeLayer(id);
    for (const id of this.map.listImages()) if (id.startsWith(labelMark)) this.map.removeImage(id);
    for (const [name, image] of images()) {
      if (this.map.hasImage(name)) this.map.updateImage(name, image);
      else this.map.addImage(name, image, { pixelRatio });
    }
    for (const layer of [...(this.basemap?.layers() ?? graticuleLayers()), ...layers()]) this.map.addLayer(layer);
  }

  private bounds() {
    return this.map.getBounds().toArray().flat() as [west: number, south: number, east: number, north: number];
  }

  private rule() {
    if (!this.basemap) this.show("grid", graticule(...this.bounds()));
  }

  private readonly isStale = (network = "") => this.contents.stale || this.stale.includes(network);

  private draw() {
    this.stale = this.contents.imports.flatMap(this.listener.stale);
    this.show("picture", features(this.contents, this.isStale));
    this.container.dataset.drawn = String(this.contents.things.length + this.contents.cells.length);
  }

  /** Reads the view now, and again from time to time. */
  private watch() {
    this.stopReading?.();
    this.stopReading = repeat(3000, async (signal) => {
      try {
        await (this.placed ? this.readView(signal) : this.place(signal));
        return true;
      } catch (err) {
        if (signal.aborted) return false;
        this.listener.notice(`The map is not up to date. ${messageOf(err)}`);
        this.contents = { ...this.contents, stale: true };
        this.draw();
        return false;
      }
    });
  }

  private async place(signal: AbortSignal) {
    const area = await extent(this.filter, signal);
    if (signal.aborted) return;
    if (!area) return this.listener.notice("Nothing here has a position.");
    this.placed = true;
    const fit = () => {
      this.map.fitBounds([unproject(area.left, area.bottom), unproject(area.right, area.top)], { padding: { top: 36, bottom: 36, left: 48, right: 60 }, maxZoom: 14, animate: false });
      this.refit = fit;
    };
    fit();
  }

  private async readView(signal: AbortSignal) {
    const [west, south, east, north] = this.bounds();
    const wrap = (lon: number) => ((((lon + 180) % 360) + 360) % 360) - 180;
    const [from, to] = east - west >= 360 ? [-180, 180] : [wrap(west), wrap(east)];
    const camera = JSON.stringify({ center: this.map.getCenter().toArray(), zoom: this.map.getZoom() });
    const byHand = !!this.view && this.view.camera !== camera;
    this.view = { bbox: [from, south, to, north].map((degrees) => degrees.toFixed(6)).join(), camera };
    this.listener.moved(this.view.bbox, byHand);
    sessionStorage.setItem(cameraKey, camera);
    const [a, b] = [project(west, north), project(east, south)];
    // At this zoom a cell is 45 to 90 pixels wide, which leaves room for its counts.
    const contents = await read(cover({ left: a.x, top: a.y, right: b.x, bottom: b.y }, this.map.getZoom() - 1.5), { ...this.filter, names: "true", shapes: "true" }, signal);
    if (signal.aborted) return;
    this.contents = contents;
    this.draw();
    const inView = ({ position: p }: { position?: Point }) => p && p.lat >= south && p.lat <= north && (from <= to ? p.lon >= from && p.lon <= to : p.lon >= from || p.lon <= to);
    const mayReach = ({ geometry }: Summary) => {
      const numbers = geometry ? numbersOf(geometry) : [];
      const [lons, lats] = [numbers.filter((_, i) => i % 2 === 0), numbers.filter((_, i) => i % 2 === 1)];
      return lats.some((l) => l >= south) && lats.some((l) => l <= north) && (from > to || (lons.some((l) => l >= from) && lons.some((l) => l <= to)));
    };
    const empty = contents.cells.length > 0 || contents.things.some((f) => inView(f) || mayReach(f)) ? "" : "Nothing in this view. Fit goes to what passes the filters.";
    const seeking = this.seeking;
    this.seeking = false;
    if (seeking && empty && !current().params.area) return this.fit();
    const undrawn = contents.unplaced ? `The table has ${plural(contents.unplaced, "thing")} with no place that may be unsafe.` : "";
    this.listener.notice(`${empty} ${undrawn}`.trim());
  }

  /** Returns what is drawn nearest to the pointer, if it is near. Icons have wide clear margins, so the topmost counts only among those that the pointer is on. */
  private under({ point }: MapMouseEvent) {
    const distance = (p?: Point) => (p ? Math.max(markRadius, this.map.project([p.lon, p.lat]).dist(point)) : Infinity);
    const hits = (layer: string) => this.map.queryRenderedFeatures(point, { layers: [layer] }).map((f) => f.properties.index as number);
    const facts = hits("things").flatMap((i) => this.contents.things[i] ?? []).sort((a, b) => distance(a.position) - distance(b.position) || heightOf(b) - heightOf(a));
    const { x, y } = point, reach = 4;
    const outlined = this.map.queryRenderedFeatures([[x - reach, y - reach], [x + reach, y + reach]], { layers: ["outlines"] })
      .flatMap((f) => this.contents.things[f.properties.index as number] ?? []).sort((a, b) => heightOf(b) - heightOf(a));
    return { fact: facts[0] ?? outlined[0], cell: this.contents.cells[hits("cells")[0] ?? -1] };
  }

  private hover(e: MapMouseEvent) {
    const { fact, cell } = this.under(e);
    const statuses = (["contested", "unknown", "hearsay", "settled"] as const).filter((s) => cell?.[s]);
    const text = cell && `${listed(statuses.map((s) => `${count(cell[s])} ${s}`))}${cell.hazards ? `; ${count(cell.hazards)} with a hazard` : ""}${cell.overdue ? `; ${count(cell.overdue)} overdue` : ""}${cell.partial ? `; ${count(cell.partial)} partial` : ""}`;
    this.map.getCanvas().style.cursor = fact || cell ? "pointer" : "";
    this.listener.hovered(fact || cell ? { x: e.point.x, y: e.point.y, fact, stale: this.isStale(fact?.network), text } : undefined);
  }

  private click(e: MapMouseEvent) {
    const { fact, cell } = this.under(e);
    if (fact) location.hash = whyHref(fact);
    else if (cell) this.map.easeTo({ center: [cell.position.lon, cell.position.lat], zoom: this.map.getZoom() + 2, duration: 300 });
  }
}
