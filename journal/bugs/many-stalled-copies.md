# A read took 16 s to pass 16 stalled copies

Found by the independent record of clients' requests.

**Cause.** A large read went to the next copy every second, however many were overdue.

**Fix.** From the fifth pending attempt, the delay is divided by 2, 3 and so on. Nothing changes for up to four attempts.

**Cost.** When more than four copies are all slow, a read reaches the others sooner, which adds load.

**Test.** `ManyCopiesTest` in `hedged_read_test.cc`.
