# A lost summary's doubts leak an entrusted kind

**What.** Norvale entrusts substations to Tessaly alone. A summary of them ends without its records, so Tessaly saves its warnings as doubts. Tessaly later lifts its own rule, and a member that Norvale still excludes gets each thing's id, value and source.

**Found by** a model acting as a tester, on running networks.

**Cause.** A doubt is the importer's own shareable report, and only the importer's rule keeps it back. That rule is as strict as the origin's when the doubt is saved, and need not stay so. The importer's rulings and repeats of the kind cross in the same way.

**Considered, and not built.** A home-only doubt would not leak. But it would not reach the origin either, which has just lost that closure and would show its earlier all-clear. A fix that keeps both needs a lane that follows another network's rule, which changes what partners must know.

**Test.** `TestTheDoubtsOfAnEntrustedKindReachNoMemberThatItsOriginExcludes`, expected to fail.

**Mended since.** See [a lost summary keeps everything](../lost-summaries-keep-everything.md).
