// Reads the store's Web Mercator tiles for an area.
import { call } from "../api";
import type { Cell, Imports, Summary, Tile } from "../types";

/** An area as fractions of the projected world, from its north-west corner. */
export type Area = { left: number; top: number; right: number; bottom: number };
export type Contents = { things: Summary[]; cells: Cell[]; unplaced: number; stale: boolean; imports: Imports[] };

const maxZoom = 24;
const cellsAcross = 32;

export function project(lon: number, lat: number) {
  const sine = Math.sin((lat * Math.PI) / 180);
  return { x: lon / 360 + 0.5, y: 0.5 - Math.atanh(sine) / (2 * Math.PI) };
}

export function unproject(x: number, y: number): [number, number] {
  return [(x - 0.5) * 360, (Math.atan(Math.sinh((0.5 - y) * 2 * Math.PI)) * 180) / Math.PI];
}

/** Returns the tiles of one zoom that touch an area, which may run over the antimeridian. */
export function cover(area: Area, zoom: number) {
  const z = Math.max(0, Math.min(maxZoom, Math.floor(zoom)));
  const n = 2 ** z;
  const tiles = [];
  const first = Math.floor(area.left * n);
  for (let x = first; x <= area.right * n && x < first + n; x++) {
    for (let y = Math.max(0, Math.floor(area.top * n)); y <= area.bottom * n && y < n; y++) tiles.push({ z, x: ((x % n) + n) % n, y });
  }
  return tiles;
}

export async function read(tiles: ReturnType<typeof cover>, filter: Record<string, string>, signal?: AbortSignal): Promise<Contents> {
  const parts = await Promise.all(tiles.map((tile) => call<Tile>("/v1/tile", { params: { ...filter, ...tile, stale: true }, signal })));
  // A wide thing is counted in a cell, so it has no mark of its own.
  const things = parts.flatMap((t) => [...t.things, ...(t.wide ?? []).map((f) => ({ ...f, position: undefined }))]);
  return { things, cells: parts.flatMap((t) => t.cells), unplaced: Math.max(0, ...parts.map((t) => t.unplaced ?? 0)), stale: parts.some((t) => t.stale), imports: parts.map((t) => t.imports) };
}

/** Finds where the things that pass a filter are, by closing in on the cells that hold them. */
export async function extent(filter: Record<string, string>, signal?: AbortSignal): Promise<Area | undefined> {
  for (let area: Area = { left: 0, top: 0, right: 1, bottom: 1 }, z = 0; ; ) {
    const { things, cells } = await read(cover(area, z), filter, signal);
    const size = 1 / (cellsAcross * 2 ** z);
    const corners = things.flatMap(({ position: p }) => (p ? [project(p.lon, p.lat)] : []));
    for (const { position: p } of cells) {
      const { x, y } = project(p.lon, p.lat);
      corners.push({ x: x - (x % size), y: y - (y % size) }, { x: x - (x % size) + 0.999 * size, y: y - (y % size) + 0.999 * size });
    }
    if (corners.length === 0) return;
    const xs = corners.map((c) => c.x);
    const ys = corners.map((c) => c.y);
    area = { left: Math.min(...xs), top: Math.min(...ys), right: Math.max(...xs), bottom: Math.max(...ys) };
    const closer = Math.floor(-Math.log2(Math.max(area.right - area.left, area.bottom - area.top)));
    if (cells.length === 0 || closer < z + 2 || closer > 18) return area;
    z = closer;
  }
}
