# The design journal

Each entry records one decision: the problem, the options that were tried with their numbers, and what went wrong on the way.
An entry is true of the day on which it was written, and uses that day's names. [The manual](../README.md#the-manual) describes the product as it is now.

[`bugs`](bugs) has a note on each bug that was mended, and [`experiments`](experiments/README.md) has the code of the options that lost.

## Start here

- [The main job, and its number](main-job.md)
- [Replication at home: leaderless logs, not Raft](replication.md)
- [Governance is a set of documents, not a log](documents-not-logs.md)
- [Time: a median of clocks, not one store's counter](time.md)
- [The verdict rule](verdict-rule.md)
- [Block format: own columns, sorted by thing](block-format.md)
- [The picture lives on disk](picture-on-disk.md)
- [How a summary crosses a link](summary-protocol.md)
- [Making the simulation replay, and making it bite](simulation.md)
- [How the drill makes 36 hours pass, and what it checks](drill.md)
- [Which limits are true](true-limits.md)
- [Where the time goes](where-the-time-goes.md)
- [The real storm, with a machine for each store](the-real-storm-on-many-machines.md)
- [The real storm, on one machine](the-real-storm-on-one-machine.md)

## The verdict rule

- [Age is applied when a fact is read](age.md)
- [A backdated report is marked](backdated-reports.md)
- [Names are no dispute](descriptive-attributes.md)
- [One test of order for a device's reports](devices.md)
- [A message or bulletin that may be old](doubtful-replays.md)
- [Doubts: a record that only adds caution](doubts.md)
- [The same doubts on every route](doubts-on-every-route.md)
- [An all-clear has to be earned](earned-all-clear.md)
- [An edit is a report and a doubt](edits-and-doubts.md)
- [No all-clear borrows an issuer's weight](no-loan-to-all-clears.md)
- [Ordering an issuer's bulletins in one step](ordering-bulletins.md)
- [A reading with no hazard grows old too](readings-grow-old.md)
- [Making the rule smaller](size-of-the-rule.md)
- [A twin's closure queues the fact](twins.md)
- [What a device does not say](what-a-device-does-not-say.md)
- [A fact that partners have less cautiously is queued at home](withheld.md)
- [A witness is stored inside the boot](witnesses.md)
- [Guesses and clones](guesses-and-clones.md)

## Rulings and the queue

- [A queue that a shift can finish](a-shifts-queue.md)
- [A ruling and its request](rulings-and-their-requests.md)
- [A ruling says what its author saw](what-a-ruling-saw.md)

## Time

- [A fork's penalty outlasts the key](eras-after-a-theft.md)
- [The field agent's boot and clock](field-agent-clock.md)
- [Stores that are frozen together](lost-time.md)
- [A stated time, with no wall clock in charge](stated-times.md)
- [An operator vouches for a gap](vouching-for-a-gap.md)
- [Where a report's wait is kept](waits.md)
- [A reading covers every healthy clock](covering-healthy-clocks.md)

## Saving reports

- [Admission and failover](admission-and-failover.md)
- [Saving a large batch in parts](batches-in-parts.md)
- [What a rush costs to store](drafts.md)
- [Fair shares](fair-shares.md)
- [Deciding a report at its writer](ingest-at-the-writer.md)
- [A retry that is not appended](retries.md)
- [A retry keeps its stamp](retries-keep-their-stamp.md)
- [Saving a storm of large batches](saving-large-batches.md)
- [What a default read shows is saved](seen-is-saved.md)
- [What still stops, doubles or opens](what-still-stops-or-doubles-a-report.md)
- [Retries after a change of writer](retries-after-a-change-of-writer.md)
- [Saving the real storm](saving-the-real-storm.md)
- [Warnings first under overload](warnings-first.md)

## Replicas, losses and moves

- [A store in parts](a-store-in-parts.md)
- [Slow stores, and busy ones](busy-is-not-dead.md)
- [Control state is a function of the documents held](control-state.md)
- [A copy is true of the machines that were asked](copies-and-moves.md)
- [Evidence of an old disk](evidence-of-an-old-disk.md)
- [Finding differences: frontiers](finding-differences.md)
- [A default read never lacks an import that an earlier one showed](imports-never-go-back.md)
- [A store knows the latest revocations, or stands aside](leases.md)
- [A network that has lost its data says so](lost-networks.md)
- [A map waits for its stores](maps-that-wait.md)
- [A first start and a new map no longer confirm a replica](no-exceptions-to-confirmation.md)
- [Disks that forget: receipts, hand-over and failed syncs](old-disks.md)
- [One order for state that is replaced](order-of-changes.md)
- [A rebuilt site waits to be told what it is](rebuilt-sites.md)
- [Replicas compare their pictures](replicas-compare-pictures.md)
- [Two maps of one version](rival-maps.md)
- [What stays open about rollbacks and moves](rollbacks-and-moves-left-open.md)
- [A network mends itself](self-repair.md)
- [A takeover is signed as one](site-numbers.md)
- [Stores do not guess that they are the network](who-says-which-site-is-the-network.md)
- [A loss is no longer argued away](witnesses-of-a-rollback.md)
- [A lost zone, busy partitions, and one report of health](zones-and-health.md)
- [Four waits that stay open](waits-left-open.md)
- [Upgrades with no stop](upgrades-with-no-stop.md)

## Keys and secrets

- [Who can read an archive](archive-encryption.md)
- [Caches, and the proxy's check of the stores](caches-and-the-proxys-check.md)
- [Hash tree leaves: one thing's rows, verified once](hash-leaves.md)
- [What speaks of a home-only report stays at home](home-only-derivations.md)
- [An export leaves out what it cannot say truly](home-only-exports.md)
- [Forks, withheld revocations, stolen seals and oversized facts](hostile-holders-of-keys.md)
- [One signature for a bundle of new reports](joint-seals.md)
- [What stays open about keys, treaties and losses](keys-and-losses-left-open.md)
- [Every token that a store signs is looked up](other-sites-tokens.md)
- [Seals that also cover the packed bytes](packed-seals.md)
- [The recovery key](recovery-key.md)
- [A root's word, when the stores have no history](roots-after-a-loss.md)
- [Salted ids](salted-ids.md)
- [What still gets out, and why](secrets-that-still-get-out.md)
- [Each life says how its logs are divided](sharing-rules.md)
- [Signing end to end](signing-end-to-end.md)
- [The end of a rotation](the-end-of-a-rotation.md)
- [A last look before the write, and recall](a-last-look-before-the-write.md)
- [A source that was revoked under an alias](revoked-under-an-alias.md)

## Links and members

- [A joiner's history](a-joiners-history.md)
- [Going on without a member](going-on-without-a-member.md)
- [Where a link's bytes go](link-bytes.md)
- [Filling a dish without overflowing its queue](link-pacer.md)
- [One bad path never stops the merge](link-scheduler.md)
- [TCP streams or QUIC, and who goes first](link-transport.md)
- [The link between gateways](links.md)
- [Eight networks on few cores](many-networks.md)
- [Warnings pass a full account](past-a-full-account.md)
- [One version of the protocol for each link](protocol-versions.md)
- [Refusing partners on 46fe55e](refusing-46fe55e.md)
- [Import points through a relay](relayed-import-points.md)
- [Reports and points that still wait](reports-and-points-that-wait.md)
- [A watch that serves what it can](serving-part-of-a-watch.md)
- [Fewer bytes for the history: a table of sources, on the link only](table-of-sources.md)
- [Admission by registrars](admission.md)
- [Declining a kind](declining-a-kind.md)
- [Thirty networks on two hubs](thirty-networks.md)

## Summaries

- [Sending each source's latest claims first](latest-claims-first.md)
- [A lost summary keeps everything](lost-summaries-keep-everything.md)
- [Proving the picture time](proving-the-picture.md)
- [Nothing is clear on a summary of another policy](summaries-of-another-policy.md)
- [A summary is never less cautious than the records](summary-caution.md)
- [Making the early picture right](summary-is-right.md)
- [What a summary holds, and how it is coded](summary-rows.md)
- [Making the picture wait only for the wire](summary-speed.md)
- [What a summary cannot know](what-a-summary-cannot-know.md)

## Linked ids

- [Dating first links](dating-first-links.md)
- [One thing under two ids](linked-ids.md)
- [Mirrors from packed claims](mirrors-from-packed-claims.md)
- [Mirrors in a merge](mirrors-in-a-merge.md)
- [What parted ids owe to each other](parted-ids.md)
- [A road and its segments](roads-and-segments.md)
- [Joint verdicts in the picture's digest](groups-in-the-digest.md)
- [Guest layers](guest-layers.md)
- [Hosts at the partner's id](hosts-at-the-partners-id.md)
- [Rounds that lists share](shared-rounds.md)
- [Ending the real storm](ending-the-real-storm.md)
- [Own claims and loans](own-claims-and-loans.md)
- [Testing and showing linked ids](testing-linked-ids.md)

## The picture and its memory

- [Attempts to bound what a store has already taken](bounding-facts-and-names.md)
- [Claims live in memory, in small flat arrays](claims-in-memory.md)
- [Claims: flat arrays, not Pebble](claims-store.md)
- [Cold claims stay in their layers](cold-claims.md)
- [Reading a busy fact under linked ids](busy-linked-facts.md)
- [Freeing the names of silent boots](freeing-names.md)
- [More names than fit: a utility's meters](more-names-than-fit.md)
- [A memory budget that holds](memory-budget.md)
- [What a year of restarts costs](old-age.md)
- [Claims packed in bits](packed-runs.md)
- [A place follows from who said so, not from verdicts](places.md)
- [Where a misspelt report lands](spelling.md)
- [An index of spellings](spelling-index.md)
- [Backups, starts and checks that leave old history unread](history-that-is-not-read.md)
- [Letting old claims lapse](lapsing.md)

## Reads and the past

- [The journal of arrivals](arrivals.md)
- [A box, and things with no place](boxes-and-the-unplaced.md)
- [The past is a list of ranges, not of verdicts](checkpoints.md)
- [Echoes in the change feed, and readers that change store](echoes-and-moving-readers.md)
- [Merges from checkpoints](merges-from-checkpoints.md)
- [Names, areas and totals](names-areas-and-totals.md)
- [One place for `clear`, and one moment for an answer](one-moment-for-an-answer.md)

## The merge's speed

- [Keeping single calls ahead of a merge](calls-ahead-of-bulk-work.md)
- [What a call costs during a merge](cost-of-a-call.md)
- [First lists, and reads in a merge](first-lists.md)
- [What judging a claim costs](cost-of-judging.md)
- [Letting the first replica judge first, and using idle cores](first-replica-first.md)
- [Unpacking a block once](gists.md)
- [The import's pass has no peak left](import-pass.md)
- [An import is judged once](judged-once.md)
- [Looking for judging that need not be done](judging-less.md)
- [The pass's inner loops in assembly](kernels.md)
- [Why the second merge cost twice the first](later-storms.md)
- [Following the bottleneck of the merge](merge-speed.md)
- [One pass at the importer, and counting when asked](one-pass.md)
- [Building with a profile](profile-guided-builds.md)
- [What single writes and reads cost](single-calls.md)
- [The busiest store](the-busiest-store.md)
- [What traffic costs a merge](under-traffic.md)
- [A slow replica, and a slow link](stragglers.md)
- [Two replicas work, and the third borrows](two-work-and-one-borrows.md)

## Many machines

- [Five hundred machines, of a thousand](a-thousand-machines.md)
- [Nothing all to all](many-stores.md)
- [A thousand processes on twenty machines](rehearsal.md)
- [Scaling out on real machines](scale.md)

## Importing lists

- [Formulas are checked by an evaluator of our own](checking-formulas.md)
- [An edit dates from its export](edits-date-from-their-export.md)
- [Reading a file as a person sees it](import-cells-as-seen.md)
- [What makes an imported row the same row](import-identity.md)
- [When an import mends a file, and when it refuses](import-reading-files.md)
- [An import speaks for its feed](import-speaks-for-the-feed.md)
- [A list reports once, and doubts the rest](lists-and-doubts.md)
- [Feeds that list what is not in force](lists-of-plans.md)
- [Five ways in which a list gave a false all-clear](lists-that-mislead.md)
- [The newest list wins](newest-list-wins.md)
- [Plans have a feed of their own](plans-of-their-own.md)
- [A listing says what its list had](what-a-list-had.md)

## People and other programs

- [A crew's phone](a-crews-phone.md)
- [The agent judges nothing](agent-judges-nothing.md)
- [The console](console.md)
- [The console agrees with the picture](console-agrees-with-the-picture.md)
- [Fitting in with what agencies run](fitting-in.md)
- [Layers that ArcGIS reads whole](layers-for-arcgis.md)
- [A manual apart from the specifications](the-manual.md)
- [A layer for each kind](typed-layers.md)
- [Webhooks send a difference, not events](webhooks.md)
- [Alerts for people](alerts-for-people.md)
- [Live feeds](live-feeds.md)
- [New things, and web maps](new-things-and-web-maps.md)
- [The record of an incident, and the client's secret](record-of-an-incident.md)
- [Sign-on, expiry and the audit log](sign-on.md)

## Tests and audits

- [What the code assumes about other people's work](assumptions.md)
- [An audit from outside](audit.md)
- [An audit of the features of 0.3.0](audit-of-0.3.0.md)
- [The checks of release 0.4.0](audit-of-0.4.0.md)
- [The checks of release 0.5.0](audit-of-0.5.0.md)
- [The reproductions and the upgrade, for release 0.5.0](audit-of-0.5.0-cases.md)
- [An independent check of operations](audit-of-operations.md)
- [A second look at checks that their code's authors changed](checking-the-checks.md)
- [Ten minutes of fuzzing for each parser](fuzzing.md)
- [Quick and steady tests](quick-and-steady-tests.md)
- [Tests of real nodes run by themselves](real-nodes-by-themselves.md)

## Past measurements

- [What the fixes of 0.2.0 cost](cost-of-0.2.0.md)
- [What the fixes of 0.4.0 cost](cost-of-0.4.0.md)
- [What the fixes after 0.4.0 cost the merge](cost-of-right-answers.md)
- [Every read route and bulk command, timed](every-route-timed.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The figures of releases 0.3.0 and 0.4.0](figures-of-0.4.0.md)
- [The figures of release 0.2.0, and of the builds that led to it](figures-of-0.2.0.md)
- [The merge beside release 0.1.0, step by step](merge-beside-0.1.0.md)
- [The full storm beside release 0.2.0](merge-beside-0.2.0.md)
- [Timing the picture on real links](timed-runs.md)
