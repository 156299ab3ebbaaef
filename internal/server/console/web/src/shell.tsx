import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { FollowerContext, useFollower } from "./alerts/follow";
import { badgeOf } from "./alerts/page";
import { Banner } from "./banner";
import { count } from "./format";
import { keep, recall } from "./kept";
import { Help, useShortcuts } from "./keys";
import { Name } from "./marks";
import { pageNamed, pages } from "./pages";
import { adjust, href, useRoute, type Route } from "./route";
import { SituationContext, useLiveSituation } from "./situation";
import { toggleTheme } from "./theme";
import type { Member } from "./types";

/** The frame around every page of someone who has signed in. */
export function Shell({ me, signOut }: { me: Member; signOut: () => void }) {
  const situation = useLiveSituation(me);
  const route = useRoute();
  const { page, params } = route;
  const [help, setHelp] = useState(false);
  const main = useRef<HTMLElement>(null);
  const { contested, twins_unread: uncounted } = situation.overview.data ?? {};
  const { View, link, resumed } = pageNamed(page);
  if (resumed) keep(`left.${page}`, params);
  const title = params.thing ?? link?.[0] ?? page;
  const follower = useFollower(situation.links.data?.now);
  const alerts = badgeOf(follower);
  useShortcuts();
  // Only the store that served the page may give it code, so that is fetched while the store lives.
  useEffect(() => void import("./map/chart").catch(() => {}), []);
  useEffect(() => void (document.title = `${alerts && `(${alerts}) `}${title} · ${me.network} · Entente`), [alerts, title, me.network]);
  useEffect(() => {
    main.current?.scrollTo(0, 0);
    if (document.activeElement === document.body) main.current?.focus();
  }, [title]);
  return (
    <SituationContext.Provider value={situation}>
      <button class="skip" onClick={() => main.current?.focus()}>Skip to the page</button>
      <header class="top">
        <a class="brand" href={href("")}><img src="console/icon.svg" alt="Entente" /><b>{me.network}</b></a>
        <nav aria-label="Pages">
          {pages.map(({ name, link }) => link && (
            <a key={name} href={href(name, recall(`left.${name}`))} data-key={link[1]} aria-current={name === page ? "page" : undefined}>
              {link[0]}{name === "contested" && (!!contested || uncounted) && <span class="badge">{uncounted ? "counting…" : count(contested ?? 0)}</span>}
              {name === "alerts" && alerts && <span class="badge">{alerts}</span>}
            </a>
          ))}
        </nav>
        <Search route={route} />
        <span class="me" title={me.name}><Name of={me.name} /> {me.name !== me.role && <span class="quiet">{me.level || me.role}</span>}</span>
        <button class="plain" onClick={toggleTheme} aria-label="Switch between light and dark" title="Light or dark">
          <svg class="icon" viewBox="0 0 16 16" aria-hidden="true"><circle cx="8" cy="8" r="6" /><path class="filled" d="M8 2a6 6 0 0 1 0 12z" /></svg>
        </button>
        <button class="plain" data-key="?" onClick={() => setHelp(true)}>Keys</button>
        <button class="plain" onClick={signOut}>Sign out</button>
      </header>
      <Banner />
      <main ref={main} tabIndex={-1}>
        <FollowerContext.Provider value={follower}><View key={params.thing} params={params} /></FollowerContext.Provider>
      </main>
      {help && <Help closed={() => setHelp(false)} />}
    </SituationContext.Provider>
  );
}

/** Narrows the list on this page as one types, or from any other page searches the picture. */
function Search({ route: { page, params } }: { route: Route }) {
  const input = useRef<HTMLInputElement>(null);
  const timer = useRef<number | undefined>(undefined);
  const listing = pageNamed(page).searched;
  useLayoutEffect(() => {
    if (input.current && timer.current === undefined) input.current.value = params.text ?? "";
  }, [page, params.text]);
  const search = () => {
    clearTimeout(timer.current);
    timer.current = undefined;
    const text = input.current?.value;
    if (listing) adjust({ text, cursor: undefined, counted: undefined });
    else location.hash = href("", { text });
  };
  const typed = () => {
    clearTimeout(timer.current);
    if (listing) timer.current = setTimeout(search, 200);
  };
  const submit = (e: Event) => {
    e.preventDefault();
    search();
    input.current?.blur();
  };
  return (
    <form role="search" onSubmit={submit}>
      <input ref={input} type="search" data-key="/" aria-label="Search things by name" placeholder="Search things by name" onInput={typed} />
      <kbd aria-hidden="true">/</kbd>
    </form>
  );
}
