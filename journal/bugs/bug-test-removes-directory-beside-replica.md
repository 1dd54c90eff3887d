# A test's removal of an engine's directory failed now and then

**Found by.** A run of the cluster tests on an overloaded host: `test_one_upgraded_engine_supplies_two_wiped_ones` got `FileNotFoundError` from `shutil.rmtree`.

**Cause.** The running replica deleted a file of that directory between the test's listing and its `unlink`.

**Fix.** `Cluster.remove_engine_directory` renames the directory first. Every test that wipes an engine's directory uses it.
