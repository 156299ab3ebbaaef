import { call } from "./api";
import { rulingLevels } from "./meaning";
import type { Member, Terms } from "./types";

/** Who rules. With no token, it is whoever is signed in. */
export type Author = { name: string; token?: string };

/** Returns the level at which someone rules on as many of some things as they may. An operator takes the lowest that will do. */
export function levelFor(me: Member, terms: Terms | undefined, things: string[]) {
  const choices = things.map((thing) => rulingLevels(terms, me.network, thing)).filter((levels) => levels.length > 0);
  if (me.role === "operator") return choices.sort((a, b) => a.length - b.length)[0]?.[0];
  return me.role === "officer" ? choices.flat().find((level) => level === me.level) : undefined;
}

/**
 * Every ruling has an author with a level, which an operator's token lacks. So an operator rules as an officer
 * whose name is made from the operator's own, and never typed: nobody can be ruled for.
 */
export async function authorFor(me: Member, level: string): Promise<Author> {
  if (me.role !== "operator") return { name: me.name };
  const name = `${me.name} (operator, as ${level})`;
  const { token } = await call<{ token: string }>("/v1/sources", { body: JSON.stringify({ name, authority: me.network, level, role: "officer" }) });
  return { name, token };
}
