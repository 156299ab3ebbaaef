import { render } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { Member } from "../outbox/outbox";
import { Describe } from "./describe";
import { explain, hasExpired, useDevice, type Device } from "./device";
import { Enrol, finishSignIn } from "./enrol";
import { Find } from "./find";
import { Form } from "./form";
import { amend, load, recallList } from "./kept";
import { useCarried, usePosition, type Place } from "./places";
import { Reports, Tally } from "./reports";
import { ignoreDoubleTaps } from "./taps";
import { useVocabulary } from "./vocabulary";

/** The screen is in the address, so that the phone's Back button works. */
function useRoute() {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => addEventListener("hashchange", () => (setHash(location.hash), scrollTo(0, 0))), []);
  return new URLSearchParams(hash.slice(1));
}

/** Installs the service worker, and says whether the page would now open with no connection. It is undefined until that is known. */
function useInstalled() {
  const [installed, setInstalled] = useState<boolean>();
  useEffect(() => {
    const install = async () => {
      await navigator.serviceWorker.register("worker.js");
      await navigator.serviceWorker.ready;
    };
    if (installed) return;
    const attempt = () => void install().then(() => setInstalled(true), () => setInstalled(!!navigator.serviceWorker?.controller));
    attempt();
    const timer = setInterval(attempt, 10_000); // a browser does not try again by itself when a file could not be had
    return () => clearInterval(timer);
  }, [installed]);
  return installed;
}

function Crew({ device, member, route, installed }: { device: Device; member: Member; route: URLSearchParams; installed?: boolean }) {
  const connected = !device.trouble, mayList = member.role !== "source";
  const position = usePosition();
  const { carried, elsewhere } = useCarried(mayList && connected, position.here);
  const vocabulary = useVocabulary(connected);
  const [recent, setRecent] = useState(() => recallList<Place>("recent"));
  const [chosen, setChosen] = useState<Place>();
  const [made, setMade] = useState(() => recallList<Place>("made")); // the new things that have yet to be reported on
  const hold = (place: Place) => setMade(amend<Place>("made", (all) => [place, ...all].slice(0, 200)));
  const known = useMemo(() => [...new Map([...recent, ...(carried ?? [])].map((place) => [place.thing, place])).values()], [recent, carried]);
  const thing = route.get("thing");
  const addressOf = (place: Place) => `#${new URLSearchParams({ thing: place.thing })}`;
  const choose = (place: Place) => {
    setChosen(place);
    location.hash = addressOf(place);
  };

  if (thing) {
    const place = [...made, ...recent.filter((p) => p.homeOnly), chosen, ...known].find((p) => p?.thing === thing) ?? { thing };
    const isNew = made.includes(place);
    const others = (all: Place[]) => all.filter((p) => p.thing !== thing);
    const done = (homeOnly: boolean) => {
      setRecent(amend<Place>("recent", (all) => [{ ...place, homeOnly: homeOnly && (isNew || place.homeOnly) }, ...others(all)].slice(0, 200)));
      setMade(amend("made", others));
      location.replace("#");
    };
    return <><Back /><Form key={thing} place={place} isNew={isNew} here={position.here} vocabulary={vocabulary} mayRead={member.role === "officer"} done={done} /></>;
  }
  if (route.has("new")) {
    return <><Back /><Describe known={known} vocabulary={vocabulary} position={position} choose={choose} make={(place) => (hold(place), location.replace(addressOf(place)))} /></>;
  }
  if (route.has("reports")) {
    return (
      <>
        <Back />
        <h1>Reports of {member.name}</h1>
        {device.trouble && <p class="warning">{explain(device.trouble)}</p>}
        <Reports reports={device.reports} known={known} />
        <p class="quiet">{member.authority}, {member.network}.{carried && ` This phone can find ${carried.length} things with no connection.`}</p>
        <a class="button" href="#code=">Enrol with another code</a>
      </>
    );
  }
  const ready = installed && vocabulary.length > 0 && (!mayList || (carried && !elsewhere));
  return (
    <>
      {hasExpired(device.trouble) ? <p class="warning">Your sign-in has expired. Reports are kept on this phone until you <a href="#code=">sign in again.</a></p>
        : device.trouble?.status === 401
        ? <p class="warning">The network no longer accepts this phone, so nothing is being sent. <a href="#code=">Enrol with a new code.</a></p>
        : device.trouble && device.reports.some((report) => report.state === "waiting") && <p>Nobody else has these reports yet. Open this page when you have coverage.</p>}
      <p>{member.name}: {ready ? "ready to work without coverage." : "getting ready. Stay in coverage."}</p>
      {elsewhere && !position.wanted && <p>Tap “Nearest first”, so that this phone carries the things around you.</p>}
      <Reports reports={device.reports.slice(-1)} known={known} />
      <Find known={known} mayList={mayList} connected={connected} position={position} choose={choose} />
    </>
  );
}

const Back = () => <a class="button back" href="#">‹ Back</a>;

function App() {
  const device = useDevice(), route = useRoute(), installed = useInstalled();
  const openedAs = useRef<string | undefined>(undefined);
  if (!device) return null;
  const { member } = device, code = route.get("code");
  openedAs.current ??= member?.name;
  // What this page holds, typed or fetched, is not the new name's.
  if (member && member.name !== openedAs.current && code === null) {
    return (
      <main>
        <p class="warning" role="alert">This phone is now enrolled as {member.name}. Anything that {openedAs.current} had yet to report from this page has not been sent.</p>
        <a class="button" href=".">Go on as {member.name}</a>
      </main>
    );
  }
  return (
    <>
      {member && <Tally {...device} />}
      <main>
        {installed === false && <p class="warning">This page will not open without coverage. The phone must trust the network's certificate, and not be in private browsing.</p>}
        {!member && device.trouble && <p class="warning">This phone cannot store reports: {device.trouble.message}</p>}
        {member && code === null ? <Crew device={device} member={member} route={route} installed={installed} /> : <>{member && <Back />}<Enrol key={code} scanned={code ?? ""} {...device} /></>}
      </main>
    </>
  );
}

ignoreDoubleTaps();
void finishSignIn().then(load).then(() => render(<App />, document.getElementById("app")!));
