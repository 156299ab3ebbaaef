// How things and groups of things are drawn.
import type { Feature, FeatureCollection } from "geojson";
import type { ExpressionSpecification, LayerSpecification } from "maplibre-gl";
import { plain, roughly } from "../format";
import { symbols, type Sign } from "../marks";
import { markNames, markOf, type Mark } from "../meaning";
import { colour } from "../theme";
import type { Outcome, Point } from "../types";
import type { Contents } from "./tiles";

export const pixelRatio = 3;
export const font = ["sans-serif"];

export const collection = (features: Feature[]): FeatureCollection => ({ type: "FeatureCollection", features });

export const pointFeature = ({ lon, lat }: Point, properties = {}): Feature => ({ type: "Feature", geometry: { type: "Point", coordinates: [lon, lat] }, properties });

/** Draws each mark, alone and with the sign of staleness, as the page's icons are drawn. */
export function images() {
  return Object.keys(markNames).flatMap((mark) => [false, true].map((stale) => {
    const side = 32 * pixelRatio;
    const pen = Object.assign(document.createElement("canvas"), { width: side, height: side }).getContext("2d")!;
    pen.lineCap = pen.lineJoin = "round";
    const draw = (name: Sign, x: number, y: number, scale: number) => {
      const { body, inner, solid, dashed } = symbols[name];
      const outline = new Path2D(body);
      pen.setTransform(pixelRatio * scale, 0, 0, pixelRatio * scale, x * pixelRatio, y * pixelRatio);
      Object.assign(pen, { lineWidth: 3.5, strokeStyle: colour("land"), fillStyle: colour(solid ? name : "land") }).stroke(outline);
      pen.fill(outline);
      pen.setLineDash(dashed ? [1.6, 2.7] : []);
      Object.assign(pen, { lineWidth: 1.5, strokeStyle: colour(name) }).stroke(outline);
      pen.setLineDash([]);
      Object.assign(pen, { strokeStyle: colour(solid ? "land" : name) }).stroke(new Path2D(inner));
    };
    draw(mark as Mark, 8, 8, 1);
    if (stale) draw("stale", 19.5, 2, 0.7);
    return [stale ? `${mark}-stale` : mark, pen.getImageData(0, 0, side, side)] as const;
  }));
}

/** Starts the id of the image of a name. */
export const labelMark = "name:";

/** The map lays text out left to right, letter by letter, which will not do for these scripts. */
const rightToLeft = /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]/;

/** Has the browser draw a name, in its own direction and with its letters joined. */
export function label(name: string) {
  const [size, margin] = [11 * pixelRatio, 3 * pixelRatio];
  const pen = document.createElement("canvas").getContext("2d")!;
  const style = { font: `${size}px ${font.join()}`, textBaseline: "middle", lineJoin: "round", lineWidth: margin, strokeStyle: colour("land"), fillStyle: colour("quiet") };
  const isolated = `\u2068${name}\u2069`;
  const [width, height] = [Math.ceil(Object.assign(pen, style).measureText(isolated).width) + 2 * margin, size + 2 * margin];
  Object.assign(pen.canvas, { width, height }); // which resets the pen
  Object.assign(pen, style).strokeText(isolated, margin, height / 2);
  pen.fillText(isolated, margin, height / 2);
  return pen.getImageData(0, 0, width, height);
}

/** Marks that need attention are drawn over the others. */
const stacking: Mark[] = ["other", "clear", "overdue", "hearsay", "unknown", "unlisted", "hazard", "contested"];

export const heightOf = (fact: Outcome) => stacking.indexOf(markOf(fact));

export function features({ things, cells }: Contents, isStale: (network?: string) => boolean) {
  const sizes = cells.map((c) => c.settled + c.contested + c.hearsay + c.unknown);
  const largest = Math.max(...sizes);
  return collection([
    ...things.flatMap((f, index) => {
      const mark = markOf(f);
      const image = isStale(f.network) ? `${mark}-stale` : mark;
      const name = plain((f.name ?? f.thing).slice(0, 40));
      return f.position ? [pointFeature(f.position, { index, image, order: heightOf(f), ...(rightToLeft.test(name) ? { label: labelMark + name } : { name }) })] : [];
    }),
    ...things.flatMap((f, index): Feature[] => {
      const mark = markOf(f) === "clear" && isStale(f.network) ? "other" : markOf(f); // a line has no room for the sign of staleness
      return f.geometry ? [{ type: "Feature", geometry: f.geometry, properties: { index, mark, order: heightOf(f) } }] : [];
    }),
    ...cells.map((c, index) => pointFeature(c.position, {
      index, total: roughly(sizes[index] ?? 0), radius: 12 + 11 * Math.sqrt((sizes[index] ?? 0) / largest),
      ...(c.contested ? { contested: roughly(c.contested) } : {}), ...(c.hazards ? { hazard: roughly(c.hazards) } : {}),
    })),
  ]);
}

/** Returns the layers over the base map. A group is never green, because it may hide a hazard. */
export function layers(): LayerSpecification[] {
  const halo = { "text-halo-color": colour("land"), "text-halo-width": 1.5 };
  const always = { "text-font": font, "text-allow-overlap": true };
  const tally = (mark: Mark, below: 1 | -1): LayerSpecification => ({
    id: mark, type: "symbol", source: "picture", filter: ["has", mark], paint: { "text-color": colour(mark) },
    layout: {
      ...always, "text-field": ["get", mark], "text-size": 10.5, "text-anchor": "left", "text-offset": [-0.1, 1.4 * below],
      "icon-image": mark, "icon-size": 0.7, "icon-offset": [-13, 21 * below], "icon-allow-overlap": true,
    },
  });
  const tone = ["get", ["get", "mark"], ["literal", Object.fromEntries(stacking.map((mark) => [mark, colour(mark)]))]] as ExpressionSpecification;
  return [
    // Only danger tints an area, so that a large clear one colours nothing that lies in it.
    {
      id: "areas", type: "fill", source: "picture", filter: ["all", ["==", ["geometry-type"], "Polygon"], ["in", ["get", "mark"], ["literal", ["hazard", "contested"]]]],
      paint: { "fill-color": ["to-color", tone], "fill-opacity": 0.12, "fill-antialias": false },
    },
    {
      id: "outlines", type: "line", source: "picture", filter: ["==", ["geometry-type"], "LineString"], layout: { "line-cap": "round", "line-join": "round", "line-sort-key": ["get", "order"] },
      paint: { "line-color": ["to-color", tone], "line-width": 2.5 },
    },
    { id: "pointed", type: "circle", source: "pointed", paint: { "circle-radius": 15, "circle-color": colour("wash"), "circle-stroke-width": 2.5, "circle-stroke-color": colour("accent") } },
    {
      id: "cells", type: "circle", source: "picture", filter: ["has", "total"],
      paint: { "circle-radius": ["get", "radius"], "circle-color": colour("group") },
    },
    { id: "totals", type: "symbol", source: "picture", filter: ["has", "total"], layout: { ...always, "text-field": ["get", "total"], "text-size": 11 }, paint: { "text-color": colour("ink") } },
    tally("hazard", -1),
    tally("contested", 1),
    {
      id: "names", type: "symbol", source: "picture", filter: ["has", "name"], minzoom: 11.5, paint: { ...halo, "text-color": colour("quiet") },
      layout: { "text-field": ["get", "name"], "text-font": font, "text-size": 11, "text-anchor": "top", "text-offset": [0, 0.9] },
    },
    { id: "labels", type: "symbol", source: "picture", filter: ["has", "label"], minzoom: 11.5, layout: { "icon-image": ["get", "label"], "icon-anchor": "top", "icon-offset": [0, 7] } },
    {
      id: "things", type: "symbol", source: "picture", filter: ["has", "image"],
      layout: { "icon-image": ["get", "image"], "icon-allow-overlap": true, "icon-ignore-placement": true, "symbol-sort-key": ["get", "order"] },
    },
  ];
}

/** Returns round lines of longitude and latitude over an area, which give an empty map some bearings. */
export function graticule(west: number, south: number, east: number, north: number) {
  const lines = (from: number, to: number, line: (at: number) => number[][], signs: string): Feature[] => {
    const rough = (to - from) / 6;
    const decade = 10 ** Math.floor(Math.log10(rough));
    const step = decade * ([1, 2, 5].find((m) => m * decade >= rough) ?? 10);
    const found: Feature[] = [];
    for (let n = Math.ceil(from / step); step > 0 && n * step <= to; n++) {
      const degrees = ((n * step + 540) % 360) - 180;
      const label = `${Number(Math.abs(degrees).toFixed(6))}° ${signs[Number(degrees < 0)]}`;
      const coordinates = line(n * step);
      const [lon = 0, lat = 0] = coordinates[0] ?? [];
      found.push({ type: "Feature", geometry: { type: "LineString", coordinates }, properties: {} }, pointFeature({ lon, lat }, { label }));
    }
    return found;
  };
  return collection([
    ...lines(west, east, (lon) => [[lon, north], [lon, south]], "EW"),
    ...lines(south, north, (lat) => [[west, lat], [east, lat]], "NS"),
  ]);
}

export function graticuleLayers(): LayerSpecification[] {
  return [
    { id: "grid", type: "line", source: "grid", paint: { "line-color": colour("line") } },
    {
      id: "degrees", type: "symbol", source: "grid", filter: ["has", "label"], paint: { "text-color": colour("quiet") },
      layout: { "text-field": ["get", "label"], "text-font": font, "text-size": 10, "text-anchor": "top-left", "text-offset": [0.4, 0.3] },
    },
  ];
}
