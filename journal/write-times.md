# The time of a queued write

**Problem.** The server stamped a write when it arrived, up to 100 ms after the call. In an independent test as a user, a file that stayed open was newer than one
written 20 ms later, in 10 of 10 attempts. `make` compares those times.

| Design | Verdict |
|---|---|
| Send all earlier writes first, and keep the server's stamp | Retries, size classes and other servers still reorder them. Waiting for their replies would serialize unrelated writers |
| Send the write's age | The error is each call's own network delay, so two close calls can still swap |
| The client's wall clock, as in AFS and CephFS | Exact on one machine. But we assume that wall clocks jump, and creations have the server's time |
| **The client's clock, corrected only when a reply proves it wrong** | Exact on one machine, and within a round trip of the server |

The options were compared by reasoning; only the last was built. A reply's server time lies between sending and receiving, so it bounds the offset from both sides. `ServerClock` leaves
an offset inside that interval alone, and otherwise takes the lower bound. The quota check, which precedes any write after an idle second, and every write's reply supply the bounds. `touch` uses the same clock.

The first version ignored the replies to creations. With a server 10 minutes ahead, a `touch` was then 1.6 ms older than the preceding creation, in 1 of 20 runs on busy CPUs.

The server never moves a modification time back, except from the future: calls that commute are executed in any order, and a delayed write must still change the time.
The change time stays the server's own. A 0.4.1 server ignores the field.

**What it costs.** A write that an outage delays keeps the time of its call. If another machine builds from the old contents meanwhile, its `make` takes the result for current.
That needs a descriptor that was open before the outage, because an editor's truncation or creation waits for the server.

A store to a mapping sends no request, so it has the time of its write-back. That replaced a time that the program had set afterwards, so setting a time now collects the dirty pages first.
