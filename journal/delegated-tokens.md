# Tokens for gateways and batch jobs

Neither design was chosen by a measurement. The alternatives were reasoned about.

## A gateway's tokens

smbd authenticates a user but cannot pass the proof on, so the cell must trust the gateway. The question was how far.

| Risk | Answer |
|---|---|
| A user becomes an administrator after the token was issued | Every server checks at each authentication that the user has no role. A check at issue alone would miss it |
| The token keeps the user's files but loses the role | Rejected: an administrator's home can hold `admin.token` or a shell profile. The token is refused whole |
| An ordinary user owns a group that is in `system:operators`, and the gateway adds an accomplice | Such a token can write nothing to the location database |
| A server of 0.6 ignores the new claim, and gives the token every role | The signature covers a prefix, so that server refuses it |
| A stolen gateway has fetched tokens for 30,000 users | Each names the gateway's own token, and ends with it |
| After `user revoke`, the gateway's next token revives an intruder's open SMB connection | The gateway compares the two tokens' epochs, and closes the connections first |

The role is a claim in an ordinary account's token. A server's token would have brought a certificate and the servers' exemption from caps. A system group
would have needed a change of every existing database.

Each request is recorded in the member's own audit file, not in the database's log. That log needs a majority, which logins do not, and two records an hour
for each of thousands of users would displace the administrators' records within days.

## Job tokens

In a trial, a logout ended a running job with `EACCES`, and a queued job's token expired. The documented remedy was a keytab, which equals the password.

A job token is a login's token with its own ID, a name and a longer life, so file servers of any release accept and revoke it. The user's record lists
the claims, without the signature. Two times are needed: the lifetime bounds a token that is forgotten, and must cover the wait in a queue, where nothing
renews it; the renewal limit is the operator's. A job token cannot issue another, which would make that limit void. The command repeats the check of the
caller's token, because a lagging member could otherwise turn a revoked token into a new one.
