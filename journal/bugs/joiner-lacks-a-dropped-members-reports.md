# A later joiner lacks a dropped member's reports

**What.** Members go on `--without` one, and another network joins. It never gets the dropped member's reports, so its picture can lack a closure that the others show.

**Found by** a model, by reading.

**Cause.** A network's records go only to those with whom it signed, and [the dropped member signed nothing](../going-on-without-a-member.md).

**Fix.** The joiner marks every fact as partial, so it gives no all-clear that the others' reports may deny (`TestAJoinerCallsNothingClearThatADroppedMemberMayHaveClosed`). It can tell from the treaties alone.

**Cost.** Nothing is clear at such a joiner until the dropped member signs, which one that has lost its root key never can. A narrower mark would have to tell the joiner what that member reported on.

**Still open** (`joiner-lacks-a-dropped-members-reports`). To mend it is to break that promise: any member could then drop a partner, and hand its reports to a stranger.

| Built in a scratch copy | What happened |
| --- | --- |
| All former members' records are relayed | [A leaver's new partner got them too](../reports-and-points-that-wait.md) |
| Only those of a member that was named in `--without` | The joiner was no longer refused them, and the leaver's new partner still was. `TestGoingOnWithoutASilentMember` failed, on the promise itself |

Consent given in advance, in the treaty, would do. That is a new format, and would not help a treaty that is signed already.

**Test.** `TestALaterJoinerHasThePictureThatADroppedMemberLeft`, which is expected to fail.
