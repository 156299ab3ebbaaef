import { useLayoutEffect } from "preact/hooks";
import { closeDialog, Dialog } from "./dialog";
import { pages } from "./pages";

const shortcuts = [
  ["/", "Search"],
  ["j k", "Next and previous row; Enter opens it"],
  ["x", "Select a row of the queue"],
  ["r", "Rule on the fact that is open, or on the selection"],
  ["← → + −", "Move the map, while it has focus"],
  ["?", "This list"],
] as const;

function step(by: number) {
  const rows = [...document.querySelectorAll<HTMLElement>("[data-row]")];
  const at = rows.findIndex((row) => (row.closest("tr") ?? row).contains(document.activeElement));
  rows[at < 0 ? 0 : at + by]?.focus();
}

/** Makes a key press whichever control has it as data-key. */
export function useShortcuts() {
  useLayoutEffect(() => {
    const press = (e: KeyboardEvent) => {
      const from = e.target as HTMLElement;
      const typing = from.matches("input:not([type=checkbox]), textarea, select");
      if (e.ctrlKey || e.metaKey || e.altKey || document.querySelector("dialog")) return;
      if (typing) return void (e.key === "Escape" && from.blur());
      const control = document.querySelector<HTMLElement>(`[data-key="${CSS.escape(e.key)}"]`);
      if (e.key === "j" || (e.key === "ArrowDown" && from.matches("[data-row]"))) step(1);
      else if (e.key === "k" || (e.key === "ArrowUp" && from.matches("[data-row]"))) step(-1);
      else if (e.key === "x") from.closest("tr")?.querySelector<HTMLElement>(".pick input")?.click();
      else if (control instanceof HTMLInputElement) control.select();
      else if (control) control.click();
      else return;
      e.preventDefault();
    };
    addEventListener("keydown", press);
    return () => removeEventListener("keydown", press);
  }, []);
}

export function Help({ closed }: { closed: () => void }) {
  return (
    <Dialog title="Keyboard" closed={closed}>
      <dl class="roles">
        {pages.map(({ link }) => link && <><dt><kbd>{link[1]}</kbd></dt><dd>{link[0]}</dd></>)}
        {shortcuts.map(([keys, what]) => <><dt>{keys.split(" ").map((k) => <kbd key={k}>{k}</kbd>)}</dt><dd>{what}</dd></>)}
      </dl>
      <footer>
        <a href="console/licences.txt" target="_blank">Third-party licences</a>
        <button onClick={closeDialog} autofocus>Close</button>
      </footer>
    </Dialog>
  );
}
