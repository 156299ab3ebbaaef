# A dated withdrawal takes a newer report's place

**What.** A withdrawal dated ten minutes before a closure leaves the closure standing, and takes it off the map. A dated report's place can likewise beat a newer one's.

**Found by** a model acting as a tester, on running programs.

**Cause.** Places go by the ends of stamps, and a dated report's stamp can end at its arrival.

**Still open.** Two fixes were weighed, and neither was built. To order places by dates would change stored pictures and summaries, and trust a device's clock. To give the withdrawal a note that leaves places would keep those that it should take.

**Test.** The known issue `dated-withdrawal-takes-a-newer-place`.
