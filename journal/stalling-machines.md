# Separate machines that stall

**Questions that one machine cannot answer.** The congestion window and the exclusion of slow members were changed after local reproductions with emulated delays and pauses.
On real machines, are four logs again as fast as with `ec1e2878`, and do the views stay? What do 32 logs on 24 hosts then commit?
