# A machine that is rolled back as a whole goes unnoticed (not fixed)

**Cause.** A file server with the disk and runtime directory of time T is in the same state as one that lost power at T. If no other running machine knows of a later write,
no rule can serve in the second case and refuse in the first. Two such location members and two outdated ones likewise equal four members that lost power.

**Options, none of them built.**

- Recording each write on another machine before its acknowledgement is what a standby does. With the location database as that machine, no write would succeed without a majority.
- Refusing to serve after every unclean start needs an operator after each power failure. Waiting for all five members lets one dead member stop the database.
- Registering positions more often only shortens the 5 s.
- Comparing ctimes would pass the test, which copies files, but not detect a restored disk image.

**Test.** `test_rollback_without_evidence.py`, an expected failure.
