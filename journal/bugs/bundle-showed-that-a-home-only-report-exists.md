# A bundle showed that a home-only report exists

**What.** A default evidence bundle may be handed to a partner. It said whether home-only reports were left out, and which facts they changed. So did the lineage. For a bridge that is open abroad, that as good as says that it is closed at home.

**Found by** a model that read the caveats in the security overview.

**Cause.** The note was meant for the officer who saves the file, so that an inquiry is not misled. But it was put in the file.

**Fix.** The file is the same whether or not there are such reports, and `verify` always says that some may be left out. The note goes to the caller in `Entente-Warning`, as an export's does, and the command prints it.
A refusal, as for an export that would lack a hazard, was passed over: a bundle proves what was reported, and nobody routes a crew by one.

**Test.** `TestABundleIsTheSameWithHomeOnlyReportsAsWithout` compares the files before and after random home-only reports on a thing and its twin. Before the fix, 36 of its 48 things differed.

**Cost.** A bundle can no longer show that nothing was left out. One made with `--home-only` still does. The format's number stays, since release 0.4.0 reads a bundle with no `omission` as one that may lack reports.
