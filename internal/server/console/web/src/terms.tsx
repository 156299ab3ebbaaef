// The fields that every dialog for a decision has.
import { span } from "./format";

type Props = { value: string; set: (value: string) => void; disabled?: boolean };

/** How long a ruling lasts, in seconds. */
export function Lasts({ value, set, disabled }: Props) {
  return (
    <label class="field">Lasts
      <select name="lasts" disabled={disabled} value={value} onChange={(e) => set(e.currentTarget.value)}>
        <option value="">until it is replaced</option>
        {[1, 6, 12, 24, 72].map((h) => <option key={h} value={3600 * h}>{span(3_600_000 * h)}, and until the next report</option>)}
      </select>
    </label>
  );
}

export function Reason({ value, set, disabled }: Props) {
  return <label class="field">Reason<textarea name="reason" rows={2} required disabled={disabled} value={value} onInput={(e) => set(e.currentTarget.value)} /></label>;
}
