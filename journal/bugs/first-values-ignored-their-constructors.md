# A first value ignored its defaults, or shared one draw of its factory

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** `distance: float = math.inf` in a `NamedTuple` started as 0.0, so every distance was 0. A dataclass's `default_factory=random.random` gave all vertices of a worker one number, and its `__post_init__` never ran.

**Cause.** Each worker made one first value of zeros and of a dataclass's defaults, and compiled code began with zero bytes.

**Fix.** Each vertex's dataclass is made by its constructor in superstep 0, unless the call assigns another first. The engine's shared first value is then one that no value equals. Compiled code stores a record's defaults at the start of superstep 0. Such a program does not lump its sinks, which would miss that superstep.

**Test.** `test_compiled_code_and_the_interpreter_start_from_a_records_defaults`, `test_each_vertex_constructs_its_own_value_and_others_see_that` and `test_a_sink_that_could_be_lumped_starts_as_its_defaults`.

**Cost.** A compiled program with defaults has one more branch in each call, which did not show in its time. Others have none.
