# A silent DNS server stopped all new connections

Found by the independent test of overload.

**Symptom.** With the first of two DNS servers silent, every command failed and a mount never reconnected.

**Cause.** glibc asks the second server after 5 s. That time counted as the server's silence, whose limit is also 5 s, and the late result
was discarded.

**Fix.** Silence starts after name resolution. A process runs one lookup for each address, keeps its result, and uses that when a later
lookup is slow or fails. With several DNS servers, the first attempt has a query timeout of 1 s.

**Cost.** While DNS is slow, one connection attempt can go to a server's former address. TLS verifies the server's name.

**Test.** `test_dns_faults.py`.
