# Publishing can swamp the leader's machine

**Open.** It costs time, and no answer. It has no test.

**How it showed.** In one of four jobs on 800 workers, publishing took 60 s instead of 6. The leader's requests took up to 8 s, and the job paused for 4 s because its log could not be written. The leader logged over 3,000 changes of its workers' connections. Every rank was right.

**What is known.** The leader has 256 publications in flight, and its machine also held SeaweedFS's index, which every request passes. That machine had been slow to set the store up, too. Its processor time was not sampled, so we do not know whether its host took that.

**What is guessed.** Late answers make 800 workers dial again, and their handshakes and their searches of the store then keep the answers late. Fewer publications in flight while requests are slow, and a longer pause between a worker's calls, should end that.
