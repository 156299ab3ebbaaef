import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";

type Props = { title: ComponentChildren; closed: () => void; locked?: boolean; wide?: boolean; children: ComponentChildren };

/** A modal dialog. The browser keeps focus inside it, closes it on Escape unless it is locked, and gives focus back. */
export function Dialog({ title, closed, locked, wide, children }: Props) {
  const ref = useRef<HTMLDialogElement>(null);
  const show = () => ref.current?.showModal();
  useLayoutEffect(show, []);
  // A page may refuse Escape only once in a row, so a locked dialog also opens again.
  return (
    <dialog ref={ref} class={wide ? "card broad" : "card"} aria-labelledby="dialog-title" onCancel={(e) => locked && e.preventDefault()} onClose={locked ? show : closed}>
      <h2 id="dialog-title">{title}</h2>
      {children}
    </dialog>
  );
}

export const closeDialog = () => document.querySelector("dialog")?.close();
