# `verify` rejected right communities because of the order of the ids

**Harm:** a right answer was called wrong. **Status:** fixed. **Found by:** a tester of the promises that no check had reached.

**How it showed.** On a hypercube of 12 bits, the serial run of `verify` reached 0.525 and the job 0.43. With shuffled ids the same communities passed.

**Cause.** The serial run gave every tie to the smallest label, and in a regular graph nearly every choice is a tie.

**Fix.** A hash breaks ties. Runs on such a graph differ by up to 7%, so an output is wrong only if it falls short of three serial runs. The further two are made only if the first is out of reach.

**Test.** `the_serial_run_does_not_profit_from_the_order_of_the_ids`.

**Cost.** Refusing an output takes three serial runs.
