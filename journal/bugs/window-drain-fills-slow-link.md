# The window's drain overfilled slow links

Found by a simulation of P5.

**Symptom.** Beside 1 to 50 heavy readers, first responses took up to 1,089 ms at 20 Mbit/s and 11,317 ms at 10 Mbit/s.

**Cause.** Unconfirmed bytes leave a window at 3 MB/s, so that a frozen client cannot hold it. A slower link's queue then grew without a bound.

**Fix.** If a minimal window has more delay than its drain would take, the drain pauses after each confirmation. The same runs take 121 and 553 ms.
Pausing at every delay cut a distant client from over 70 to 60 MB/s.

That pause began only after a slow round, and one fast round ended it. Now the drain waits for 200 ms without a confirmation, until eight rounds under load have
shown that the link is faster. At 10 Mbit/s, the runs take 159 to 197 ms.

**Failed attempts.** Always pausing a small window slowed healthy streams after 200 clients had died. The confirmed rate misjudged slow links, because it counts expected replies.
Shrinking the windows to an eighth kept 5 Mbit/s under 160 ms after the first seconds. It was left out, since it would also throttle clients whose delay is no queue.

**Cost.** With 18 ms of jitter, the slowest call of a sudden start takes about 4 s instead of 3.4.

**Still wrong.** At 5 Mbit/s, a minimal window alone holds 210 ms, and first responses take up to 339. Smaller ones would starve a link with jitter (`../equal-users.md`).

**Tests.** `FirstResponseTest.ReadersFillALinkOf20Megabits` and `ReadersFillALinkOf10Megabits`. `FirstResponseKnownIssueTest` has the open cases that the model can show, which excludes handshakes.

**Open: a long link with jitter.** The independent test of this change downloaded 16 MiB at 50 Mbit/s, with 30 ms and up to 30 ms of jitter each way. It took about 19 s instead of a median of 11.
Jitter keeps the window at its minimum, and now also pauses the drain. Subtracting the measured jitter from the delay gave 18, 19, 9, 9 and 8 s. That was left out, since it was not tested against P5 on slow links.
`ThroughputKnownIssueTest` shows the low rate.
Four users on separate links of that kind got 1.4 MB/s together, as with 0.3.0, probably because they share one window.
