const key = "entente.theme";
const system = matchMedia("(prefers-color-scheme: dark)");

export const themeChanges = new EventTarget();

/** Shows the theme that was chosen on this computer, or else the system's. */
export function applyTheme() {
  document.documentElement.dataset.theme = localStorage.getItem(key) ?? (system.matches ? "dark" : "light");
  themeChanges.dispatchEvent(new Event("change"));
}

export function toggleTheme() {
  const dark = document.documentElement.dataset.theme !== "dark";
  if (dark === system.matches) localStorage.removeItem(key);
  else localStorage.setItem(key, dark ? "dark" : "light");
  applyTheme();
}

/** Returns a colour of the style sheet, for drawing outside it. */
export const colour = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

system.addEventListener("change", applyTheme);
