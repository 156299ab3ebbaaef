// Writes the page for crews' phones, and the JavaScript client, into a folder that has the page's static files.
import { createHash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { build } from "esbuild";
import ts from "typescript";

export async function buildField(outdir) {
  // Phones are kept for longer than desks' browsers.
  const options = { outdir, bundle: true, format: "esm", target: ["chrome92", "firefox115", "safari15.4"], minify: true, legalComments: "none" };
  await build({ ...options, entryPoints: ["src/field/main.tsx", "src/field/style.css"] });

  const files = readdirSync(outdir).sort(), digest = createHash("sha256");
  for (const file of files) digest.update(readFileSync(`${outdir}/${file}`));
  const integrity = (file) => [file, `sha256-${createHash("sha256").update(readFileSync(`${outdir}/${file}`)).digest("base64")}`];
  const define = { FILES: JSON.stringify(Object.fromEntries(files.filter((file) => file !== "index.html").map(integrity))), DIGEST: JSON.stringify(digest.digest("hex").slice(0, 16)) };
  await build({ ...options, entryPoints: ["src/field/worker.ts"], format: "iife", define });

  const client = "src/outbox/outbox.ts";
  await build({ ...options, entryPoints: [client], minify: false, target: "es2022" });
  writeFileSync(`${outdir}/outbox.d.ts`, ts.transpileDeclaration(readFileSync(client, "utf8"), {}).outputText);
}
