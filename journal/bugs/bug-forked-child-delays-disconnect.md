# A forked child kept its dead parent's links

- **Found by:** An independent test of clients, by a model.
- **Symptom:** The parent's disconnect entry came after 5 s, and its session number stayed in use.
- **Cause:** The child had copies of the sockets and of the locked key file's descriptor.
- **Fix:** A `pthread_atfork` handler replaces those descriptors in the child.
- **Test:** `test_forked_child_does_not_delay_the_disconnect` in `tests/cluster/test_client_edge_cases.py`.
