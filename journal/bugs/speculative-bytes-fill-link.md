# Speculative bytes filled the link

Found by a simulation of P5.

**Symptom.** When 2,000 idle users each wrote 60 KB within 10 ms, first responses on a gigabit link took 864 ms. With 9,000 they took over 2,800 ms.

**Cause.** The server bounded its speculative calls, but gave every user 64 KiB of speculative bytes.

**Fix.** Connections share 4 MiB. The same runs take 46 and about 175 ms. An idle connection keeps the share from its last reply, so a real server's total is higher
while connections are being added.

**Cost.** With 1,000 connections, a request of over 4 KiB waits one round trip for its grant. Not measured.

**Test.** `FirstResponseTest.IdleClientsWriteAtOnce`.
