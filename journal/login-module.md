# The login hook runs from a PAM module

## Problem

`pam_exec` hands the session's PAM environment to its program. Debian's `sshd` stack has `pam_env user_readenv=1`, so
at logout the root shell script started with variables from the user's `~/.pam_environment`; `BASH_ENV` or `LD_PRELOAD`
would have run the user's code. Also, the hook held one lock for the whole machine while it waited 10 s for the cell:
in an outage five logins took 53 s, and got no mount.

## Options

These were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| Clear the variables in the script, or start it with `env -i` | Too late: the loader of the first program has obeyed them |
| `pam_exec type=open_session`, and clean up elsewhere | Safe only while no earlier module sets variables, which depends on each service's file |
| A statically linked launcher | glibc's start-up code still parses `GLIBC_TUNABLES` as root |
| The whole hook inside a module | Loads the client and its libraries into `sshd` and every display manager |
| A module that only starts the hook, with an environment of its own | Chosen: under 100 lines, and links only libpam |

The hook needs one value from the session, `KRB5CCNAME`. It arrives on standard input, which only a process that has
become the user reads. Renewal at screen unlock is one more entry point, `pam_sm_setcred`, with the same hook.

## Waiting

Each user has a lock, held only for local steps. The token exchange runs outside it, and the login waits 1.5 s for it.
Giving the exchange itself that timeout would leave the user anonymous after the outage, so it continues in the
background. The mount starts with `--no-wait`: its root was already a mount point that can be resolved on first use.

## A second fault, found by reading

To unmount, the hook ran `nsenter --mount --target DAEMON_PID cellfs unmount`. The daemon is the user's process. Once it
is dead, its ID can belong to another process of that user, in a namespace where `/usr/bin/cellfs` is any program. The
hook now unmounts in its own namespace and removes the directory, which makes Linux detach the copies in all others.
