# `TestResume` failed now and then, on a port in use

**Found by** a run of all tests beside CI's other steps. A model traced it by reading.

**Cause.** A lab holds its row of ports until it is closed. The test closes one and resumes it on the same ports, and another package's test could take the row in between. The product was not at fault.

**Fix.** `labtest.Start` holds the row until the test ends. No limit or assertion changed.

**Test.** `TestResume`. The race was not forced. **Cost.** None.
