// Writes ../bundle, which Go embeds. The same source and lock file give the same bytes.
import { cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { build } from "esbuild";
import { buildField } from "./build-field.js";

const out = "../bundle";
rmSync(out, { recursive: true, force: true });
await build({
  entryPoints: { main: "src/main.tsx", style: "src/style/index.css" },
  outdir: out,
  bundle: true,
  splitting: true,
  chunkNames: "[name]",
  format: "esm",
  target: ["chrome111", "firefox128", "safari17.5"],
  minify: true,
  legalComments: "none",
  // This build loads its worker from a file, so the policy need not allow blob: scripts.
  alias: { "maplibre-gl": "maplibre-gl/dist/maplibre-gl-csp.js" },
});
cpSync("static", out, { recursive: true });
await buildField(`${out}/field`);
const worker = readFileSync("node_modules/maplibre-gl/dist/maplibre-gl-csp-worker.js", "utf8");
writeFileSync(`${out}/map-worker.js`, worker.replace(/\/\/# sourceMappingURL=.*\s*$/, ""));

const notices = ["The console includes the following software.\n"];
for (const [dir, entry] of Object.entries(JSON.parse(readFileSync("package-lock.json", "utf8")).packages)) {
  if (!dir || entry.dev || dir.includes("@types/")) continue;
  const { name, author } = JSON.parse(readFileSync(`${dir}/package.json`, "utf8"));
  const read = (pattern) => readdirSync(dir).sort().filter((file) => pattern.test(file)).map((file) => readFileSync(`${dir}/${file}`, "utf8"))[0];
  const text = (read(/^licen[cs]e/i) ?? read(/^readme/i)?.match(/Copyright \(c\)[^]*/i)?.[0])?.trim()
    ?? `Copyright ${author?.name ?? author ?? "its contributors"}. Its package has no licence file; the standard text of its licence applies.`;
  notices.push(`${"=".repeat(78)}\n${name} ${entry.version} (${entry.license ?? "see below"})\n\n${text.replaceAll("\r", "")}\n`);
}
writeFileSync(`${out}/licences.txt`, notices.join("\n"));
