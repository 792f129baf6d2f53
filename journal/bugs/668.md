# 668: Silent connections counted as unfinished requests

- **Status:** fixed.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** Beside 300 silent connections the API admitted 3,796 others, not 4,096. Beside 2,000, `/health` took 5.9 s, and 1,489 of
  them were closed within 9 s. The peer port closed those beyond its 256 handshakes.
- **Cause:** The listener waited for `TcpStream::readable`. Tokio assumes that an accepted stream is readable, so that returned at once,
  and the queue of silent connections was always empty.
- **Fix:** It waits for `peek` of one byte. The only other use of `readable`, in the relay, is followed by a read that waits.
- **Test:** `limits::silent_connections_do_not_count_as_unfinished_requests`, which failed before.
- **Cost:** One more system call for each accepted connection.
