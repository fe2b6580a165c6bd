# Coroutines, errors and method declarations

These were decided before any code ran, so the options below were reasoned about, not measured, except
where a figure is given.

## Problem

Five programs share one RPC layer. The hot path has about 26 µs per call, of which the kernel takes half.
Jobs and tools are long sequences of calls that must stay readable. Earlier measurements put Asio's
coroutines at 3 µs per call above bare epoll, and a file that includes Asio with SSL at 17 s to compile.

## Asynchrony

| Option | Why not |
|---|---|
| Callbacks everywhere | Retries, hedging and job steps become unreadable |
| A thread for each tool or client | The load generator needs thousands of clients in a process |
| `asio::awaitable` | Puts Asio into every header |
| **Our own `Task`, about 200 lines, bound to one loop** | Chosen. Hot paths can still use callbacks |

`Task` has no cancellation. Every wait has a deadline instead, so no coroutine is destroyed while a
callback still points into it. The cost: a hedged call's loser runs to its end.

## Declaring methods

A method is one protobuf message with its ID, scheduling class and roles as options, and `Request` and
`Reply` nested in it. `channel.call<pb::Lookup>(...)` is then type-checked, the server checks roles before
any handler runs, and a test can enumerate every method from the descriptors. A protobuf `service` would
have needed a code generator, and a C++ table would have been a second list to keep in step.

## Local cells

Picking free ports on 127.0.0.1 has two races: between cells that start together, and between a stopped
node and the thousands of ephemeral ports of a load test. Each local cell therefore gets a random address in
127.0.0.0/8, with ports below the ephemeral range.

## Wrong guess

Child processes started with `posix_spawn`. It can set neither CPU affinity nor a parent-death signal, and
both were needed within the hour, so it became `vfork` and `exec`.
