# The window overshot on a link with jitter

Found by running a simulation with other seeds.

**Symptom.** Beside 2,000 readers, light users' p99 was 67 to 180 ms over twelve seeds, against a limit of 100.

**Cause.** A round ends with the first probe that was sent in it. A short round with one fast sample grew the window by up to 75%, before the last growth
had shown. Its size swung between 4 and 8 MiB, and the queue reached 66 ms.

**Fix.** A tolerant window grows by the decaying maximum of the recent delays. Over 40 seeds, the p99 is 36 to 65 ms.

**Failed attempts.** Remembering only the previous round left 2 of 40 seeds over the limit. Applying that to all windows cut a lone heavy user from 178 to 154 MB/s.

**Cost.** Those readers get 92 MB/s instead of 98.

**Test.** `ThousandsOfReadersOnALinkWithJitterDoNotDelayLightUsers`, now with five seeds.
