# Stores that are frozen together

## The problem

An era's time is the median of its members' counters. A hypervisor that saves its guests stops their counters, and libvirt does that by default when its host shuts down. If most stores are saved together, they agree afterwards that no time has passed.

A model showed it with the lab's `freeze`, on 0.4.0. After 13 hours' freeze in a cut, Tessaly's "open" was provably 12 hours later than Norvale's closure, which had truly come an hour after it. The road was clear and in no queue. A 13-hour-old all-clear also stayed clear at home.

The stores did already see the wall clocks being set afterwards, as a *slip* of the labels, but used that only to place stated ends.

## Options

| Option | Why not, or why |
| --- | --- |
| End the era, with a gap of unknown length | It is the least code, since a power cut is handled so. But a clock that is set by three minutes would make every all-clear overdue. It also leaves wrong the reports that were stamped between the resume and the setting of the clocks, since those lie in the old era. Reasoned, not built. |
| Take each rise of the existing slip as lost time | The slip compares the majority's wall clock with the era's labels. With one clock that is a year slow, stopping a healthy store lowers that figure and starting it raises it by a year. It is also clamped at zero, so it misses a freeze after clocks were set back. Reasoned. |
| Follow each store's wall clock against its own counter | Machines that are frozen one at a time, as in rolling maintenance, would each show a gain, and soon make a majority, though the era never stopped. |
| **Follow what each wall clock gains on both its counter and the era** | Chosen. A machine that was frozen alone gets credit when the era shows it to be behind, and spends that credit when its clock is set. |

A statement carries the network's running total, and not its own amount, so two members that sign at once add nothing twice. It also names the first era since those machines rebooted. Without that, a site that boots in 1970 after a power cut and then sets its clocks would unorder the era before the cut.

The loss then only widens. A knot of a relation carries the time that each side was found to lose after it. Past the last knot, the floor is that much lower. A crossing after a loss always begins a new run, since a loss of three minutes can hide inside the cone of a week's cut. The stretch is then covered as a broken cone is, by the lower of its two ends' floors, so a clock that was merely set costs no order once the link is back.

## What went wrong

- My first formula took the lower of the two ends whatever had been lost. If both networks freeze between the same two crossings, the second crossing shows only the difference, and both ends can be too high. The lesser of the two losses is now taken off as well.
- I expected the total to be exact. With five stores whose clocks were set in seven steps, a loss of 13 h 51 min was stated as 15 h 50 min. Two members that took a step after it had been stated still held it as a gain, and helped the next step to a majority early. Giving them credit for a stated loss would mend that, but a store that was never frozen would keep the credit and later hide a real loss. Too much is the safe side, so it stays, and the test allows twice the loss for clocks that are set in steps.
- The simulation's check of P7 failed the new scenario, because it holds every order that a store ever used against every event. An order from before the statement is wrong about a later stamp, and no design could mend that. The scenario now keeps only the orders that have the statement.

The properties are `TestNoStandstillThatIsStatedGivesAFalseFloor`, over 3,000 stories of the arithmetic, and `TestTimeThatMostMachinesLoseTogetherIsStated`, over 60 of keepers. They were written after the code. The mutation `no-lost-time` gives the old behaviour.

## What it costs when a clock is merely set

Nothing tells a clock that was slow from a machine that was frozen. If most of a network's stores have their wall clocks set forward by L, which is over two minutes:

| What | Cost | Until |
| --- | --- | --- |
| Its earlier reports | They fall due L sooner: a road's all-clear lasts 11 h 20 min in place of 12 h, for 40 minutes. If L is over `fresh_for`, all are overdue, and so is a report from the same grain as the statement. | Each is reported again |
| An earlier all-clear that outweighs a later, weak closure | It can be queued for `unknown-age`. In `TestAnAllClearFromBeforeLostTimeOutweighsNoLaterClosureUnseen`, 3 minutes do not do that, and 11 hours do. | The fact is reported again or ruled on |
| A partner's reports since the last recorded crossing | They prove L less of being later, so more facts are contested, and they fall due L sooner here. | The next crossing: 30 s with the link up |
| The stores | Every fact is judged again once, as for a slip. `time_lost` stands for a day. | |

A counter that runs 50 ppm slow beside a time daemon gains two minutes in 28 days, so such a network pays the first row for two minutes, and gets the alarm, once a month. Setting a clock back costs nothing.

## What remains

- Until the wall clocks are set, the stores hold the same bytes as if no time had passed. So does a gain of under two minutes, which healthy drift gives too.
- A report with an age that is saved in that while gets a stamp which is too early by the loss, and a stamp is signed for good. It does not keep the time of its arrival, so a verdict cannot tell it from a backdated report that was saved before the freeze. Widening every backdated report of the past by every later loss would reopen old closures whenever a clock is set. That was not built.
- A sole store that freezes, and whose wall clock is never set, is the same limit. An earlier proposal was to give a sole store's stamps no order past its last crossing. Crossings are recorded only when they tighten the cone by 30 s, which is about daily, so such a network would nearly always show every partner's all-clear as overdue. Three stores that freeze together have just the same fault, so it would also have mended only one variant.
