# A default export left out a shareable closure

**Found by** a model, from the documented limit.

**How it showed.** A home-only "open" made a closure contested at home, and the file then lacked the road.

**Cause.** Any fact that home-only reports changed was left out.

**Fix.** A hazard is given as the partner sees it, and counted in a warning. Still open: a closure that is itself home-only is in no default file, and the file cannot point to it without giving it away.

**Test.** `query` `TestAnExportIsFilteredAsItsReaderSeesIt`; for what is open, `TestAFileForAPartnerLacksAHomeOnlyClosure`.

**Cost.** A file can show a hazard where the console has another verdict.
