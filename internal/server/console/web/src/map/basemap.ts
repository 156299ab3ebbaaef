// Draws an operator's PMTiles archive, whatever made it, in colours that leave the marks to speak.
import { addProtocol, type LayerSpecification, type SourceSpecification } from "maplibre-gl";
import { FetchSource, PMTiles, Protocol, TileType } from "pmtiles";
import { authorization } from "../api";
import { storeInUse } from "../stores";
import { colour } from "../theme";
import { font } from "./layers";

export type Basemap = { source: SourceSpecification; layers: () => LayerSpecification[]; credit: string };

export async function openBasemap(): Promise<Basemap> {
  const url = `${storeInUse()}/console/basemap.pmtiles`;
  const archive = new PMTiles(new FetchSource(url, new Headers(authorization())));
  const protocol = new Protocol();
  protocol.add(archive);
  addProtocol("pmtiles", protocol.tile);
  const header = await archive.getHeader();
  const metadata = (await archive.getMetadata()) as { attribution?: string; vector_layers?: { id: string }[] };
  // An attribution is HTML. A parsed document is inert, and only its text is used.
  const credit = new DOMParser().parseFromString(metadata.attribution ?? "", "text/html").body.textContent ?? "";
  const tiles = { tiles: [`pmtiles://${url}/{z}/{x}/{y}`], minzoom: header.minZoom, maxzoom: header.maxZoom };
  if (header.tileType !== TileType.Mvt) {
    return {
      credit, source: { type: "raster", tileSize: 256, ...tiles },
      layers: () => [{ id: "base", type: "raster", source: "base", paint: { "raster-opacity": 0.45, "raster-saturation": -0.6 } }],
    };
  }
  const names = (metadata.vector_layers ?? []).map((l) => l.id);
  return { credit, source: { type: "vector", ...tiles }, layers: () => vectorLayers(names) };
}

/** Styles layers by the names that the Protomaps, OpenMapTiles and Shortbread schemas share. Any other's lines are drawn plainly. */
function vectorLayers(names: string[]): LayerSpecification[] {
  const from = (name: string, as: string) => ({ id: `base ${as} ${name}`, source: "base", "source-layer": name });
  const wet = (name: string) => /water|ocean|river|lake/.test(name);
  return [
    ...names.filter((name) => wet(name) || /building/.test(name)).map((name): LayerSpecification => ({
      ...from(name, "area"), type: "fill", filter: ["==", ["geometry-type"], "Polygon"], paint: { "fill-color": colour(wet(name) ? "water" : "line") },
    })),
    ...names.map((name): LayerSpecification => ({
      ...from(name, "line"), type: "line", filter: ["==", ["geometry-type"], "LineString"],
      paint: { "line-color": colour(wet(name) ? "water" : "edge"), "line-width": ["interpolate", ["linear"], ["zoom"], 8, 0.7, 16, 2.5] },
    })),
    ...names.filter((name) => /place/.test(name)).map((name): LayerSpecification => ({
      ...from(name, "name"), type: "symbol", layout: { "text-field": ["get", "name"], "text-font": font, "text-size": 12 },
      paint: { "text-color": colour("quiet"), "text-halo-color": colour("land"), "text-halo-width": 1.5 },
    })),
  ];
}
