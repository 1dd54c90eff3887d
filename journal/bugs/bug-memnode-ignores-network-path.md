# A memory node dialed without `network_path`

**Found by.** A reading of the links' code, by a model.

**Symptom.** With `network_path = "tcp"`, a starting memory node opened a UDP socket to a peer whose file
allowed datagrams.

**Cause.** `Server::follow_node_state` dialed with the default network options.

**Fix.** Its dialers have the options of its listener.

**Tests.** `tests/cluster/test_network_path.py`.
