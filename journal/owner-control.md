# What a volume's owner can do

## Problem

In the independent trial as a professor, one member's `mktemp -d` made `acl set --recursive` fail without any change, and a former member's 0700 directory held
250 of 300 MiB for good. After `volume set --owner`, the former owner kept `rlidwka` and the new one could not write.
The options below were reasoned about, not built.

## Private directories

| Option | Verdict |
|---|---|
| Skip and list them, as the report proposed | After `write` becomes `read`, the member still writes inside. Kept for callers who do not own the volume |
| Let the owner list them | Gives up the privacy of names, which the manual promises |
| Cap the rights inside by the private directory's ACL | Changes stored ACLs, and a `chmod 755` brings the old rights back |
| Give the owner `a` inside | `a` allows `chmod`, which opens the directory |
| The owner works on inode numbers, and never sees a name | Chosen |

`ListSubdirectories` returns only inode numbers. Its cursor is encrypted: a name as the cursor would reveal one name for each page, and all others by bisection. A
call without pages would have let one owner occupy a disk thread for as long as the directory is large.

Removal needs no listing. Each call descends through first entries and removes the leaf, so 32 calls can be in flight without naming their targets.
In a local cell on two CPUs, 45,000 files in 5,000 directories took 1.5 s, and 1.6 s when they were not private (one run each). Changing their ACLs took 0.26 s.

Reading the change as someone who wants access found one leak: if a file in the private directory has a link outside that the owner made earlier, that link
takes over and opens what was written since. Such a file now becomes private.

A recursive change lists first and starts at the bottom, so a directory that was created meanwhile kept the former ACL. The command now lists again until it finds none
that needs the change. The first version repeated until it found no new directory at all, which a running build would have prolonged without end.

## A new owner

| Option | Verdict |
|---|---|
| The command rewrites the ACLs | An operator has no rights on files, and an interrupted command forgets the former owner |
| Evaluate the former owner's entries as the new one's | The former owner could never be given a right again |
| The server rewrites them whenever the owner differs | An import from OpenAFS sets the owner too, and must keep its ACLs |
| The server rewrites them when the settings name a `former_owner` | Chosen. 66 to 86 ms for 5,900 directories |

The copy takes the new owner at once, so that the former one loses the implicit `a`, and takes `former_owner` last. The difference is what resumes the work after a restart or a
failover, and repeats it after a restore of an older dump. The rewrite keeps change times, because an import reads a changed one as a user's edit and refuses the next dump.
A server of 0.4.1 stores the field without acting on it, so owners should be changed only once the file servers are upgraded.
