# A pod with an address of IPv6 cannot be called

**Harm:** the manifests give no cluster where pods have only IPv6. **Status:** fixed. **Found by:** a tester of the operator's tools, by reading.

**How it showed.** With `--listen 0.0.0.0:7000`, a process advertised its pod's address, at which it did not listen.

**Cause.** That wildcard covers only IPv4. The manifests cannot name `[::]` instead, since some nodes have no IPv6.

**Fix.** A port on all interfaces takes the family of its advertised address.

**Test.** `a_wildcard_takes_the_family_of_the_advertised_address`.

**Cost.** None.
