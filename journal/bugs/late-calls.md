# A call that had failed was executed later

- **Found by** the independent tests of the mount, the clients and recorded requests.
- **Symptom:** a `put` failed in an outage, and then overwrote the `put` that followed it. A killed `: > file` emptied the file after another machine had
  saved it. A handled SIGHUP doubled a synchronous append, or made `mkdir` fail with `EEXIST`.
- **Cause:** the request stayed in the network, and the server counted its timeout from its arrival. An interrupt returned `EINTR` at once, also for a
  request that had been sent.
- **Fix:** a call states its deadline on the server's clock, and the server checks it on arrival, inside the transaction, and before a location
  change is proposed. A small mutation must begin
  within 2 s, and a caller that gives up waits for that. A request that may have changed something never gets `EINTR`.
- **Failed attempt:** a send time in the frame header, compared with the connection's fastest frame. It left a window as long as that frame's delay, and
  the larger header changed the overload simulation's results.
- **Cost:** an interrupted mutation returns up to 2 s later, or 6 s if the signal is handled. The meaning of two header fields changed.
- **Tests:** `test_abandoned_calls.py`, `ServerClockTest`.
