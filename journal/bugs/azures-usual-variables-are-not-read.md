# `az://` did not work with the variables of Azure's own tools

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `AZURE_STORAGE_ACCOUNT` and `AZURE_STORAGE_KEY`, or with `AZURE_STORAGE_CONNECTION_STRING`, a job failed with "Account must be
specified", and nothing named the variables that it wanted.

**Cause.** Only the names that `object_store` knows were passed on.

**Fix.** The command and the Python client both read those variables, unless `AZURE_STORAGE_ACCOUNT_NAME` names another account. The keys in a
connection string are masked in messages like any other. Without an account, the refusal names the variables, and the guide lists each provider's.
`AWS_PROFILE` is still not read, which the guide says.

**Test.** `the_variables_of_azures_own_tools_are_read`, `test_a_setting_of_the_command_reaches_arrow`.

**Cost.** None.

**The tests today.** `test_a_setting_of_the_command_reaches_arrow` has become `test_a_table_goes_to_the_commands_server_with_settings_that_only_the_command_knows`.
