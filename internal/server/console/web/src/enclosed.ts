/** The type of a 202 that has an empty line whenever the work on a slow list has moved on, and then the whole answer. */
export const enclosedType = "application/http";

/** Returns the answer that a response encloses, if it is such a one. It calls moved whenever some of that comes. */
export async function awaitEnclosed(outer: Response, moved: () => void): Promise<Response> {
  if (outer.status !== 202 || outer.headers.get("Content-Type") !== enclosedType || !outer.body) return outer;
  const chunks: BlobPart[] = [];
  for (const reader = outer.body.getReader(); ;) {
    moved();
    const { value } = await reader.read();
    if (!value) break;
    chunks.push(value);
  }
  const whole = new Blob(chunks), longestHead = 1 << 20;
  // This decoding gives one character for each byte.
  const start = new TextDecoder("latin1").decode(await whole.slice(0, longestHead).arrayBuffer());
  const head = /^(?:\r\n)*HTTP\/1\.1 (\d{3}) .*\r\n((?:.+\r\n)*)\r\n/.exec(start);
  if (!head) throw new Error("The answer broke off.");
  const headers = new Headers();
  for (const [, name = "", value = ""] of (head[2] ?? "").matchAll(/(.+?): (.*)\r\n/g)) headers.append(name, value.replace(/[^ -\xff]/g, "?"));
  const body = whole.slice(head[0].length);
  const plain = headers.get("Content-Encoding") === "gzip" ? body.stream().pipeThrough(new DecompressionStream("gzip")) : body;
  return new Response(body.size ? plain : null, { status: Number(head[1]), headers });
}
