# Gateway users in the log

**Problem.** Each gateway chose session numbers from its own files. Two users of one firm at two gateways both got number 7, so one's login
canceled the other's orders. A second site had no users, and a damaged file gave "wrong password" or logged in as firm 0.

The options were compared by their failure cases. Only the chosen ones were built.

## Who chooses the number

| Option | Result |
|---|---|
| The command, from a query | Two concurrent commands choose the same one |
| The same, valid only as the next command | Correct, but the invariant rests on every client, and commands are signed again when they lose their number |
| **The registry, when it applies the entry** | No log can give two users one number. The command reads the result back, and a loser's entry has no effect |

## How a gateway learns them

| Option | Result |
|---|---|
| Subscribe to the log | It needs a key that reads every firm's orders, and a trimmed log lacks the entries |
| Query on a firm's link | Every firm could list the users, and lanes are on the commit path |
| Cache the table | A removed user logs in until the next refresh |
| **Query two current replicas at each login, with a key of its own** | One more role, which may send one message |

A replica shows that it is current as of a link's opening. A new link per login would let anyone who reaches the port cause handshakes, so a
query has a round number that restarts that time. All logins that arrived before a round share it, and its wait.

With sleeping replicas on shared memory and a busy 32-core host, one run gave 31 ms for a login, 51 ms with new links, 1.06 s for 300 simultaneous
logins, and 36 ms for `gateway-user`. The earlier release was not timed beside it.

## The key

A hash is in a sealed box of libsodium, to the Curve25519 form of the gateway's Ed25519 key. One key file then serves links and decryption, and
`cluster.toml`, bundles, rotation and successors needed no new mechanism. A key that only the log names was rejected: an operator's
bundle cannot know which key `init` gave the gateways. An upgraded cluster does log its first key, and that entry has no effect if another host was first.

A rotation keeps the former key file. Encrypting every hash again takes one entry per user, and locks out the rest if it is interrupted.

## Existing users

| Option | Result |
|---|---|
| Keep reading the files for names that the log lacks | No action, but the collisions stay, and a new user can get a file's number |
| Let a gateway log users with its firms' keys | A new kind of entry, and any firm could take any name |
| **Import with an operator's key, automatically where the directory has one** | One command for a separate gateway |

An import only adds unknown names, and a removed name stays known, so an old copy of the files revives no user and no password.

## The example's field checks

A log starts at rules version 0, so a new version would have left every new cluster with the old checks. Instead they start at the first engine record, which
no earlier release logged. The flag is a bit of the state's first byte, so the states of older entries keep their bytes. Orders that a `Client` commits in a new cluster
before any engine has started still get the old checks, so `cancel STOCK` also matches malformed padding.

The specification itself was not available. The rules follow its passages as public implementations quote them, and a generated table of its values.
Tokens may have punctuation, although it names only letters, digits and spaces, because earlier releases accepted that.
