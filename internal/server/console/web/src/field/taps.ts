/** How soon after a tap, and how near to it, another is taken for a slip of a gloved hand. */
const withinMs = 600, withinPixels = 48;

/** Ignores the second tap of a double tap, which would land on whatever the first had put under the finger. */
export function ignoreDoubleTaps() {
  let last: MouseEvent | undefined, slipped = false;
  addEventListener("mousedown", (tap) => {
    const selectsWord = tap.target === last?.target && (tap.target as Element).matches("textarea, input:not([type=checkbox])");
    slipped = !!last && !selectsWord && tap.timeStamp - last.timeStamp < withinMs && Math.hypot(tap.clientX - last.clientX, tap.clientY - last.clientY) < withinPixels;
    last = tap;
    if (slipped) tap.preventDefault();
  }, true);
  addEventListener("click", (click) => {
    if (!slipped || click.detail === 0) return; // a key makes a click with no count
    click.preventDefault();
    click.stopPropagation();
  }, true);
}
