# A repeated `replace-host` omitted the memory node

The command moves the memory node and then the replica. If it was killed between the two, its repetition found no memory node on the replica's old host. It
succeeded with a bundle that lacked the memory node's key, so the new host ran only a replica and the cluster kept two memory nodes.

It now also takes a memory node that is on the new host and does not answer. Replacing that one again, and not only copying its key file, also covers an interruption
between the logged change and the save of its key.

`test_repeated_replace_host_includes_the_moved_memnode` covers it.
