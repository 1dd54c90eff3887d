# An unknown kind of entry made the Python package drop entries

**Finder.** An independent test of suspected faults, by a model.

**Symptom.** The package of 0.2.0 with the library of 0.3.0 raised `IndexError` at a tick, and lost the rest of that
`wait()`.

**Cause.** The package indexed a tuple of known kinds.

**Fix.** Unknown values become members named `UNKNOWN_<value>`. The released package cannot be changed, so the upgrade
steps include installing the current one. The original reproduction imports the package of 0.2.0 and so still fails; a
copy that imports the current package passes.

**Test.** `test_unknown_enumeration_value_is_delivered`.
