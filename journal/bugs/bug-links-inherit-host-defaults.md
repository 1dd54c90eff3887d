# Links took three defaults from their host

- **Found by:** tests of reports against similar products, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A name with an IPv4 and an IPv6 address refused IPv4 | A listener bound only the first result of `getaddrinfo` | It binds each local one. An epoll descriptor stands for all, so its users keep one descriptor |
| `MaxProtocol = TLSv1.2` in `openssl.cnf` blocked every link, as "the connection ended" | The context set only the lowest version, and a failed handshake discarded OpenSSL's error | It sets both versions, the options, the security level, verification and padding. A failure carries the library's reason |
| A pinned `SCHED_FIFO` thread never connected | The dialer thread inherited that core and policy | The creator resets both |

- **Wrong guess:** The new thread could reset itself, as it did for `--pin-cores`. It never runs while its creator spins. It now waits
  for the creator, because glibc applies `pthread_setaffinity_np` for a thread that has exited to the caller.
- **Not overridden:** The providers of `openssl.cnf`, which may be a host's FIPS policy.
- **Tests:** `test_host_names.py`, `test_openssl_config.py` and `BackgroundThreadDeathTest`.
