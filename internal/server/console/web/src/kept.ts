/** What this tab remembers through a reload. Signing out forgets it. */
export const recall = <T>(name: string) => (JSON.parse(sessionStorage.getItem(`entente.${name}`) ?? "null") as T | null) ?? undefined;

export const keep = (name: string, value: unknown) => sessionStorage.setItem(`entente.${name}`, JSON.stringify(value));
