# The outputs of two jobs in text were still read by position

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** `--pairs 'routes/*/part-*'` took distances for targets, and `wcc --input A --input B` took core numbers for vertices. One such output alone [was refused](a-jobs-text-is-read-by-position.md).

**Cause.** A receipt counted only if all files of the table were in one folder.

**Fix.** Each folder's receipt counts. Outputs with the same columns and format are read as one. Any other mixture that has an output in it needs its columns chosen, unless it is a list of ids, which every output has first.

**Tests.** `test_an_output_in_text_needs_its_columns_chosen_beside_any_other_files` and `test_strings_of_digits_stay_strings_in_one_output_or_two`.

**Cost.** One request for each folder whose files are all named as a job's text is, and a listing of each that has a receipt.
