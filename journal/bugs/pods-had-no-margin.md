# Kubernetes' manifest left a worker's pod no margin

**Harm:** a killed pod. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** It was found by reading.

**Cause.** `--memory` was the pod's whole limit, which also counts the kernel's sockets, page tables and dirty pages.

**Fix.** The manifest gives no `--memory`. The default is the limit of the cgroup, less the kernel's share.

**Test.** `test_workers_have_their_pods_names_addresses_and_limits_and_the_service_leads_to_the_page`. No test has a real pod.

**Cost.** A pod of 16 GiB gives its jobs 14.
