# A restarted process got another session number

**Symptom.** `test_restarted_process_gets_its_number_again` failed once on a loaded machine: after `kill -9` and `waitpid`, the next two processes took number 1 instead of 0.

**Probable cause.** To save a descriptor per gateway user, the lock on the key file was kept by a mapping. Descriptors close before a process can be reaped. Its mappings last until the last
reference to its address space ends, and a reader of `/proc` or a kernel thread can hold one. The failure was not reproduced.

**Fix.** An automatic number keeps a descriptor again. Only an explicit number, as a gateway's, uses the mapping: its holder takes it whether or not it is locked.
