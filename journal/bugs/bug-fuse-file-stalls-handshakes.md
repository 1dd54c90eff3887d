# A FUSE file stalled handshakes

**Found by.** The authors of the links, who are models, while they handled lingering sockets.

**Symptom.** A process with a valid key offered a FUSE file as its ring, and the listener's thread blocked.

**Cause.** Every `close` of a FUSE file waits for its server, and a descriptor must be received before it can
be checked.

**Fix.** A thread with its own descriptor table receives and checks it, and reports before it closes it. It
holds the handshake's reservation meanwhile, which bounds the blocked threads. Cost: one short thread at each
end of a shared-memory handshake. The kernel offers no way to abandon the `close`, so an exited node remains a
zombie until the FUSE server ends.

**Tests.** `FuseDescriptorTest.IsRefusedWithoutWaitingForItsClose` and, expected to fail,
`LeavesNoZombieAfterTheReceiverIsKilled`.
