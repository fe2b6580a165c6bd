# A rollback revived a retired key

Found by the test of the fix that returns users after a vouch or a rollback.

**Symptom.** If one member started late, tokens of the retired key were accepted again.

**Cause.** The database ignored a returned retirement while a member's rolled-back registration named the key, and no copy kept it.

**Fix.** The retirement stays pending, and takes effect at the first registration after which no member uses the key.

**Cost.** One field in the database. The key is accepted until the last member has registered.

**Test.** `ReturnedPrincipalsTest.RetirementWaitsUntilNoMemberIsRegisteredWithTheKey`.
