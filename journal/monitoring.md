# Where metrics and status come from

## Problem

`cellfs status` must show every node's load and waits within 2 s whatever is down, and Prometheus must learn
*why* a node fails. The servers already had collectors behind their control channel, but only counters, no waits,
and nothing about backup hosts.

## Who serves HTTP

Both options were reasoned about; only the second was built.

| Option | A frozen or dead server | Cost |
|---|---|---|
| An HTTP server in each server process | The scrape times out, exactly as for a dead machine | An unauthenticated parser beside the data path, and a third implementation for backup hosts |
| The supervisor | `cellfs_server_state{state="frozen"}` | Values are as old as the last probe: 0.5 s, or 2 s while a probe times out |

The supervisor already fetched the whole status twice a second to detect a freeze, and discarded it. So scraping adds
no work to a server. Beast serves HTTP, and prometheus-cpp only serializes: its own server has a fixed thread pool,
which idle connections could fill, and no place for health paths.

## Rates in one round trip

Rates need two samples. Sampling twice in the command would spend half of its 2 s, on a window of 1 s. The supervisor
keeps 10 s of probes instead. The first design also returned the server's cached status through the supervisor, but a
cached "not ready" would then outlive `cluster up` by half a second. So the command asks both channels at once, which
also covers a node whose supervisor alone is stuck.

Measured with `time cellfs status`, 19 nodes, on a shared machine with a load average near 100:

| State | Time |
|---|---|
| All nodes running | 0.09 s (one run) |
| 3 of 5 location servers and a file server frozen, one server stopped, one supervisor gone | 1.52 to 1.53 s (four runs) |
| Everything stopped | 1.44 s (one run) |

The first output for a stopped cell had 60 lines, because each error carried its node's address and so no two were
equal. Problems are now grouped by cause.

## Waits

Each network thread has a histogram with one writer, so recording is one clock read and two plain stores. Its cost was
not measured separately. Parked calls are left out: long polls and lock waits would otherwise be the whole tail.

## A bug that this found

A test passed `--config` while `CELLFS_CONFIG` was set, and the variable won; so did `CELLFS_TOKEN_FILE` over
`--token-file`. CLI11 applies environment variables to every subcommand, selected or not, and all of them shared one
options object. An operator could have changed the wrong cell. Each command now has its own.
