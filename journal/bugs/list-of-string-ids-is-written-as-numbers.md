# With string ids, a list of ids was written as the engine's own numbers

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A Rust program's `Vec<VertexId>` in `id_columns` held each string's place in byte order, which for ids that are digits
named other vertices.

**Cause.** Only columns of single ids were turned back into strings.

**Fix.** The items of a list are too, and one that holds a space or a quote is quoted. A column of signed numbers or floats in `id_columns`
is refused with string ids.

**Test.** `with_string_ids_a_list_of_ids_holds_strings_and_no_other_option_names_a_vertex`.

**Cost.** None.

**The tests today.** `with_string_ids_a_list_of_ids_holds_strings_and_no_other_option_names_a_vertex` has become `with_string_ids_a_list_of_ids_holds_strings_and_no_option_names_a_vertex_by_number`.
