# A replica exited with 0 after SIGCONT

- **Found by:** a lead of an independent test, by a model.
- **Symptom:** A paused replica shut down cleanly, although the test had sent no SIGTERM.
- **Cause:** Probably the kernel's SIGHUP, which it sends with SIGCONT when a stopped process's group becomes orphaned.
  Ending the parent of a stopped replica reproduces the symptom.
- **Fix:** None. A clean shutdown at SIGHUP is documented, and `nohup` prevents it.
- **Test:** None.
