# Holding calls back in the client

## Problem

A client that is offered more than its server accepts must wait without spending CPU or adding load, and must
speed up again within a second.

## First version: each call backs off by itself

A refused call slept for the retry delay, or with exponential backoff to 0.64 s once a retry budget was spent. That is
enough for a few calls. In `campus_night.toml`, with 260 calls waiting in each batch client, 85% of the load generator's
CPU went into timers, allocation and serializing again, mostly to be refused by the client's own full channel. The batch
group offered 17% of its schedule (shared machine).

## A window of calls in flight (not built)

The usual answer is a window that halves at a refusal. But servers park calls: lock polls for 20 s, and mutations
for another client's lease. Four of those would fill a small window and block the unlock that they wait for. Each
kind would need an exemption, and the client cannot tell in advance which mutations will be parked.

## Chosen: a queue that answers drive

After a refusal, new calls wait in a FIFO with only their deadline timer. Ten answers release eleven calls, a refusal
releases none, and each retry delay releases two. Nothing counts the calls in flight, so parked calls are harmless. By
calculation, about one attempt in eleven is refused in the steady state, and 2 calls in flight grow to 256 in about 50
round trips. Reads and mutations have separate queues, so that a stuck disk does not delay reads.

This change was not timed alone.
