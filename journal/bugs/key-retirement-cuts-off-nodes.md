# Retiring a key cut off nodes

Found by the independent test of access checks and administration.

**Symptom.** `key retire` succeeded while a file server or a supervisor depended on the key, which then missed all revocations, or while a member
signed with it and so issued invalid tokens.

**Cause.** File servers did not register their key, supervisors read their token once, and the command asked one member.

**Fix.** File servers register the key. Supervisors read the token again when it is refused, and `status` reports a lasting refusal. The command asks
every member, and none signs with a key that the cell does not trust.

**Cost.** `key retire` needs every location server.

**Test.** `test_credentials.py`: the two `test_key_stays_*` and `test_status_names_a_supervisor_whose_token_is_refused`.
