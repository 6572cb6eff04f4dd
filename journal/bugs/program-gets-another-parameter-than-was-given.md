# A parameter's value could change on its way from the caller to the program

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With string ids, `target="2"` was taken for the vertex in place 2 if that was a source. And a program in a file that was
given `strict=False` saw its default.

**Cause.** The executor compared numbers, and not where they came from. The Python client took `strict` for its own flag and passed nothing
on, so the command could not see the clash.

**Fix.** With string ids, `Parameters` refuses to read an id from an option whose strings were not numbered. The executor also builds the
program with the strings' numbers raised by one, and refuses a required vertex that does not follow. The client tells the command which
arguments it took, and the command refuses a program that has a parameter of such a name.

**Test.** `test_with_string_ids_no_parameter_is_taken_for_a_number_that_a_source_has`,
`test_an_argument_that_may_be_meant_for_a_program_in_a_file_is_not_kept_from_it` and
`with_string_ids_a_list_of_ids_holds_strings_and_no_other_option_names_a_vertex`.

**Cost.** With string ids and a source, a program's `new` is called once more.

**The tests today.** `with_string_ids_a_list_of_ids_holds_strings_and_no_other_option_names_a_vertex` has become `with_string_ids_a_list_of_ids_holds_strings_and_no_option_names_a_vertex_by_number`.
