# No readable private data in the cache after a logout

## Problem

After `cellfs unmount` and `cellfs logout`, `grep` found a home's contents in the disk cache. A lab machine kept them for everybody who had ever logged in.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `cellfs logout` and the PAM hook delete the segments | `logout` does not know the caches of other mounts. A power loss, a killed daemon or a removed token file runs no deletion |
| Cache no private data on disk | A home larger than the memory cache would be fetched again and again |
| A random key in the daemon's memory | A laptop would lose its cache at every reboot, although it stays logged in |
| A key file beside the token | Every way of removing the token would have to remove it too |
| Encrypt everything | Each login on a lab machine would fetch the same software again |
| **A key that is wrapped with the token, for all but public releases** | Chosen |

The cache stores the key XOR a hash of the token. A wrong token gives another key, under which no block is found, so nothing has to detect a logout. A mount wraps the key again
when its user's token is replaced. It keeps the key when the token disappears, because a late reply would otherwise be stored under a key that needs no token.

The client knows only its own rights. So the server marks a release's file as public if an anonymous client may read it. Without that mark, as from an earlier server, data is private.

The checksum moved from the index into the encrypted block. That of a short plaintext would have revealed it.

## Limits

- A copy of the token, or a token file that outlives a logout on another machine, still opens the cache.
- A renewal while no mount runs loses the private blocks. They are fetched again.
- The sizes of blocks are visible. `failed-writes` stays readable, because it may be the only copy.
- Segments of 0.4.1 are deleted when their cache is next used or pruned.
