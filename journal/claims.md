# What a claim blocks

## Problem

A clone must cost clients under 5 ms, and a dead tool must not hold a volume. These decisions were
reasoned, and the alternatives were not built.

## Decisions

**A claim excludes other holders, and only some claims block users.** A clone is one transaction,
which the volume already orders with users' mutations, so closing the volume around it would add a
sync to their wait for nothing. Staged data is invisible, so no claim blocks reads.

**The gate is inside the mutation.** Draining calls in flight needs a counter that every call on a
hot volume writes. Instead, each mutation reads the gate in its transaction. One that passes is
ordered before the holder's first commit. Routes are copied per thread, so resolving a volume takes
no lock.

**The fencing check is not enough.** A handoff can pass the check and then wait for a slow sync
while its claim expires. A write admitted then would be acknowledged by a server that has given the
volume away. So a step that replaces or hands off a volume blocks writes until its commit returns,
whatever happens to the claim.

**No claim holder can call the location database.** A run-time assertion would fire only on paths
that tests reach. Instead, the code that takes claims receives a `Context` that has no location
client, and returns job completions as values. One test checks the includes, and another commits a
restore with the database frozen.

## Positions jump at each start

A receipt proves a rollback only while the store's position is below it, and a busy server passes
that point within moments. So each start advances the position to the wall time and records the
skipped range. The first version added 2^28 to the later of the clock and the old position. A unit
test with quick restarts then missed a rollback, because both histories began at the same position.
