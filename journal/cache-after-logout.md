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
- Segments of 0.4.1 stay plaintext until a mount with a token uses their cache. A mount without one has no secret key, so it neither converts nor reads them.

## Converting the cache of 0.4.1

The first version deleted these segments, which broke the rule that a stored format opens whole. Now each is encrypted into a new segment, which is synced before the old one is removed.
That runs in the background, and a read converts the segment that it needs first. If it fails, as on a full disk, the plaintext is removed anyway.

The old index has only half of a block's 128-bit key. So a private block's key and nonce are derived from that half, and its checksum keeps the old seed. All converted blocks count as private.

A cache of nine segments and 600 MB from a mount of 0.4.1 was read correctly during its conversion, with 36 KB received. So was it after a `SIGKILL` in the second segment. No plaintext remained.
