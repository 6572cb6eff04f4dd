# A link that was slow but alive was replaced again and again, so its job never ended

**Harm:** hang. **Status:** fixed. **Found by:** the audit, and then the review of `2fdcd74` that listed the bugs.

**How it showed.** Two workers with 300 kbit/s between them and `--tls never` made attempt after attempt.

**Cause.** A link heard its peer only when a whole record had been verified. A record that took over a quarter of the failure timeout made the connection look silent, and its replacement began that record again.

**Fix.** When an answer is late, the link asks the kernel when data last arrived, in order or not, and answers those bytes so that the sender hears of them too.
Counting every byte without a limit would not do: after damage to the length of a record, pings would keep the connection alive for minutes. So a record that does not complete still costs its connection, and the next record gets eight times as long.

**Test.** `a_frame_crosses_a_link_on_which_a_record_takes_longer_than_a_stall`, and `a_path_whose_first_record_takes_many_stall_timeouts_is_not_redialled_for_ever`, which has its case of three stall timeouts again, and cases of 10 and 100, each on a new link and on a used one. In those the kernel says that bytes arrive. A connection on which not even the kernel sees a byte cannot be told from one that has stalled, so it is replaced after two and a half.

**Cost.** One system call in each tick for a link whose answer is late.
