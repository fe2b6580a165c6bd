# The window's drain overfilled slow links

Found by a simulation of P5.

**Symptom.** Beside 1 to 50 heavy readers, first responses took up to 1,089 ms at 20 Mbit/s and 11,317 ms at 10 Mbit/s.

**Cause.** Unconfirmed bytes leave a window at 3 MB/s, so that a frozen client cannot hold it. A slower link's queue then grew without a bound.

**Fix.** If a minimal window has more delay than its drain would take, the drain pauses after each confirmation. The same runs take 121 and 553 ms.
Pausing at every delay cut a distant client from over 70 to 60 MB/s.

**Cost.** On a gigabit link with 6 ms of jitter and 2,000 readers, light users' p99 over eight seeds is 74 to 146 ms, against 78 to 113.
`ThousandsOfReadersOnALinkWithJitterDoNotDelayLightUsers` allows 100 for its one seed, and failed with a threshold of 30 ms.

**Still wrong.** At 10 Mbit/s, the minimal windows alone hold 400 ms. Smaller ones would starve a link with jitter (`equal-users.md`).

**Test.** `FirstResponseTest.ReadersFillALinkOf20Megabits`. `FirstResponseKnownIssueTest` has the open cases that the model can show, which excludes handshakes.
