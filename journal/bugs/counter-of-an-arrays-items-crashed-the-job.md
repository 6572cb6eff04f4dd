# A `Counter` of an array's items crashed the job

**Harm:** failed job. **Status:** fixed. **Found by:** a tester of the compiler's changes.

**How it showed.** `Counter(classes)[1]`, for an array of ints, ended in a segmentation fault. So did a dictionary with an array's item as a
key, if it was asked for a plain int. Both had worked before NumPy's numbers got types of their own.

**Cause.** The memory of collections was aligned to 8 bytes, and the compiler said so for each whole item. Yet the optimised code read an
integer of 128 bits within an item by an instruction that needs 16.

**Fix.** The executor aligns that memory to 16 bytes. An item with such an integer takes a multiple of 16, so all are aligned.

**Test.** `test_a_counter_of_an_arrays_items_is_asked_for_a_plain_int`.

**Cost.** 8 bytes for each collection.
