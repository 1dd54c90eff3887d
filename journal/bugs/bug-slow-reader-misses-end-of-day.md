# A slow reader lost the end of the day

**Found by.** An independent test of clients and connectors, by a model.

**Symptom.** A client that was still reading was disconnected before End of Session.

**Cause.** The idle timeout counted from the gateway's last write, while the socket's buffer still held
output.

**Fix.** A shrinking socket queue restarts the timeout.

**Tests.** `test_slow_reader_gets_the_end_of_the_day`.
